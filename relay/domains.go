package relay

import (
	"context"
	"fmt"
	"net/http"

	"example.org/vostok/internal/address"
)

const adminDomainPath = "/v1/domains"

// DomainAction is what an operator does about another relay.
type DomainAction string

// The actions of a DomainRequest.
const (
	// DomainList changes nothing, and needs no domain.
	DomainList DomainAction = "list"
	// DomainBlock refuses all mail to and from a domain and those below it.
	DomainBlock   DomainAction = "block"
	DomainUnblock DomainAction = "unblock"
	// DomainPurge refuses the mail that is queued for a domain.
	DomainPurge DomainAction = "purge"
)

// DomainRequest names a domain as an operator has typed it.
type DomainRequest struct {
	Action DomainAction `json:"action"`
	Domain string       `json:"domain,omitempty"`
}

// DomainReport is the state after a DomainRequest.
type DomainReport struct {
	// PurgedDeliveries is set by DomainPurge.
	PurgedDeliveries int      `json:"purged_deliveries"`
	Blocked          []string `json:"blocked"`
	// Queues has every domain with queued mail or held updates, the most first.
	Queues []DestinationStatus `json:"queues"`
}

// ManageDomain carries out request on the running relay.
func (s *Server) ManageDomain(ctx context.Context, request DomainRequest) (report DomainReport, err error) {
	var domain string
	if request.Action != DomainList {
		if domain, err = address.ParseRelay(request.Domain); err != nil {
			return report, err
		}
	}
	err = s.useServices(func(set *services) (err error) {
		switch request.Action {
		case DomainList:
		case DomainBlock:
			err = set.queue.SetBlocked(ctx, domain, true)
		case DomainUnblock:
			if err = set.queue.SetBlocked(ctx, domain, false); err == nil && set.queue.IsBlocked(domain) {
				err = fmt.Errorf("%s stays blocked, because a domain above it is", domain)
			}
		case DomainPurge:
			report.PurgedDeliveries, err = set.queue.Purge(ctx, domain)
		default:
			err = fmt.Errorf("unknown action %q", request.Action)
		}
		report.Blocked, report.Queues = append([]string{}, set.queue.ListBlocked()...), set.listDestinations()
		return err
	})
	return report, err
}

// ManageDomain sends request to the relay that runs in directory.
func ManageDomain(ctx context.Context, directory string, request DomainRequest) (DomainReport, error) {
	return postAdmin[DomainReport](ctx, directory, adminDomainPath, request)
}

func (s *Server) handleDomains(mux *http.ServeMux) {
	handleAdminPost(mux, adminDomainPath, s.ManageDomain)
}
