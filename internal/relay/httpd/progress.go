package httpd

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
)

// maxProgressBodySize fits the longest valid api.ProgressRequest.
const maxProgressBodySize = 336 << 10

// ProgressAPI tells an account what has become of its submissions.
type ProgressAPI struct {
	Store     *store.Store
	Queue     *queue.Queue
	Mailboxes *mailbox.Service
	Clock     *clock.Clock
	History   *uptime.History
}

// ListRoutes returns the endpoint.
func (h ProgressAPI) ListRoutes() []Route {
	return []Route{{Pattern: "POST " + api.PathProgress, Access: AccessAny, Serve: h.postProgress}}
}

func (h ProgressAPI) postProgress(request *http.Request, owner address.Address) (any, error) {
	query, err := decodeBody[api.ProgressRequest](request, maxProgressBodySize)
	if err != nil {
		return nil, err
	}
	if err := query.Validate(); err != nil {
		return nil, api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	report := api.ProgressReport{Time: h.Clock.Now().UTC(), Messages: make(map[api.Ticket]api.MessageProgress)}
	report.Destinations, report.Gaps = h.describeDestinations(query.Domains, owner.Domain())
	if query.IncludesClaims {
		addClaims(report.Destinations, query.KnownClaims, h.Queue.GetClaim)
	}
	hasUnknownTicket := false
	readReport := func(reader store.Reader) (err error) {
		for _, ticket := range query.Tickets {
			if report.Messages[ticket], err = h.describeMessage(reader, owner, ticket); err != nil {
				return err
			}
			hasUnknownTicket = hasUnknownTicket || report.Messages[ticket].IsUnknown
		}
		if query.IncludesMailbox {
			status, err := h.Mailboxes.GetStatus(reader, owner)
			if err != nil {
				return err
			}
			report.IsMailboxFull = status.IsFull
		}
		return h.addLosses(reader, owner, &report)
	}
	// What a deposed leader knows was true a moment ago, and the device asks again. Only
	// an unknown ticket, which makes it send again, needs a confirmed leadership.
	if err = h.Store.ViewLocal(request.Context(), readReport); err == nil && hasUnknownTicket {
		err = h.Store.View(request.Context(), readReport)
	}
	if report.Incidents == query.KnownIncidents {
		report.Losses = nil
	}
	return report, err
}

func (h ProgressAPI) describeMessage(reader store.Reader, owner address.Address, text api.Ticket) (api.MessageProgress, error) {
	ticket, err := queue.ParseTicket(string(text))
	if err != nil {
		return api.MessageProgress{IsUnknown: true}, nil
	}
	progress, err := h.Queue.GetProgress(reader, owner, ticket)
	if errors.Is(err, queue.ErrUnknownTicket) {
		return api.MessageProgress{IsUnknown: true}, nil
	}
	described := api.MessageProgress{
		Pending: progress.Pending, Lost: slices.Concat(progress.Lost, progress.Skipped), Forwarded: slices.Sorted(maps.Keys(progress.Forwarded)),
		Unmarked: progress.Unmarked, ClaimIDs: progress.ClaimIDs, Exceptions: make(map[address.Address]api.Exception, len(progress.Exceptions)),
	}
	for recipient, result := range progress.Exceptions {
		described.Exceptions[recipient] = api.Exception{IsRefused: result.Status == envelope.Refused, Reason: result.String()}
	}
	return described, err
}

// addLosses sets the Losses and LostPeriods of report, and its Incidents to a digest of the affected tickets.
func (h ProgressAPI) addLosses(reader store.Reader, owner address.Address, report *api.ProgressReport) error {
	tickets, err := h.Queue.ListAffected(reader, owner)
	if err != nil || len(tickets) == 0 {
		return err
	}
	digest, losses, periods := sha256.New(), make(map[api.Ticket][]string), make(map[string][]api.Gap)
	for _, ticket := range tickets {
		progress, err := h.Queue.GetProgress(reader, owner, ticket)
		if err != nil && !errors.Is(err, queue.ErrUnknownTicket) {
			return err
		}
		fmt.Fprintln(digest, ticket, progress.Lost, len(progress.Down))
		if len(progress.Lost) > 0 {
			losses[api.Ticket(ticket.String())] = progress.Lost
		}
		for index, domain := range progress.Lost {
			// The tickets are oldest first, so the first period of a loss covers its others.
			period, known := progress.LostPeriods[index], periods[domain]
			period.StartAgo, period.EndAgo = h.History.ConvertAge(period.StartAgo), h.History.ConvertAge(period.EndAgo)
			if len(known) == 0 || known[len(known)-1].EndAgo > period.EndAgo {
				periods[domain] = append(known, period)
			}
		}
	}
	report.Incidents, report.Losses, report.LostPeriods = fmt.Sprintf("%.12x", digest.Sum(nil)), losses, periods
	return nil
}

func (h ProgressAPI) describeDestinations(domains []string, ownDomain string) (map[string]api.Destination, map[string][]api.Gap) {
	h.Queue.Probe(domains...)
	now := h.Clock.Now()
	computeAge := func(instant time.Time) *api.Duration {
		if instant.IsZero() {
			return nil
		}
		return new(api.Duration(now.Sub(instant)))
	}
	destinations, gapsByDomain := make(map[string]api.Destination, len(domains)), make(map[string][]api.Gap)
	for _, domain := range domains {
		state := h.Queue.GetDestination(domain)
		gaps, connectedAgo := h.Queue.GetHistory(domain)
		if domain == ownDomain {
			gaps, connectedAgo = h.History.ListGaps(), new(api.Duration)
		}
		if len(gaps) > 0 {
			gapsByDomain[domain] = gaps
		}
		destinations[domain] = api.Destination{
			IsConnected: state.IsConnected && connectedAgo != nil, ConnectedAgo: connectedAgo, IsForeign: state.IsForeign,
			DownFor: computeAge(state.DownSince), ForwardedAllAgo: computeAge(state.ForwardedAllAt),
		}
	}
	return destinations, gapsByDomain
}

// addClaims adds the claims that the device lacks, up to api.MaxExceptionBytes in all. Only the last
// claim of a relay prevents resends, so while it runs, a device gets a large one rarely.
func addClaims(destinations map[string]api.Destination, knownIDs map[string]int64, getClaim func(domain string) *api.ForwardClaim) {
	const millisecondsPerByte = 200
	remainingBytes := api.MaxExceptionBytes
	for domain, destination := range destinations {
		claim, knownID := getClaim(domain), knownIDs[domain]
		switch {
		case claim == nil || claim.ID == knownID:
		case destination.DownFor == nil && claim.ID > knownID && claim.ID-knownID < int64(len(claim.Exceptions))*millisecondsPerByte:
		case len(claim.Exceptions) > remainingBytes:
			destinations[domain] = api.Destination{} // Its state would mislead without the claim.
		default:
			destination.Claim, remainingBytes = claim, remainingBytes-len(claim.Exceptions)
			destinations[domain] = destination
		}
	}
}
