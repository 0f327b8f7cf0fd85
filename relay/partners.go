package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/httpd"
	"example.org/vostok/internal/relay/partner"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/records"
)

// minPartnerCount is one partner for a user's second address, and one that can replace a dead relay.
const minPartnerCount = 2

// parsePartners returns the distinct domains of the partners of the relay at ownDomain.
func parsePartners(ownDomain string, relays []string) ([]string, error) {
	domains, err := parseRelays(relays)
	switch {
	case err != nil:
		return nil, err
	case slices.Contains(domains, ownDomain):
		return nil, fmt.Errorf("%s is this relay, expected the relays of other operators", ownDomain)
	case len(domains) > api.MaxPartners:
		return nil, fmt.Errorf("%d relays are named, the limit is %d", len(domains), api.MaxPartners)
	}
	return domains, nil
}

func (s *Server) buildPartnerMonitor(ctx context.Context, set *services) (err error) {
	known := s.config.listRecordRelays(s.options.Network)
	set.partners, err = partner.Open(ctx, partner.Options{
		Domain: s.config.Domain, Partners: s.config.PartnerRelays, Store: s.store, Peers: set.peers, Clock: set.expiryClock, Logger: s.options.Logger,
		GetInfo: func(ctx context.Context, domain string) (api.Info, error) {
			return fetchInfo(ctx, s.options.Network, domain)
		},
		// The directory stops suggesting the known relays while this one is cut off.
		ListReferences: func() []string {
			return slices.Concat(set.records.GetDirectory().Suggest(), known[:min(len(known), records.SuggestionCount)])
		},
	})
	set.peers.Handle(peer.KindPartner, set.partners.ServePeer)
	set.routes = append(set.routes, httpd.OutagesAPI{Partners: set.partners}.ListRoutes()...)
	return err
}

// checkPartners warns unless enough partners accept accounts and observe this relay.
func (c checker) checkPartners(ctx context.Context) Finding {
	const check = "partners"
	domains := c.config.PartnerRelays
	if len(domains) == 0 {
		return Finding{check, SeverityWarning, "partner_relays is empty: name relays of other operators, " +
			"so that your users get a second address and move by themselves if this relay dies"}
	}
	if problems := checkOtherRelays(ctx, c.network, domains, true); len(problems) > 0 {
		text := strings.ReplaceAll(errors.Join(problems...).Error(), "suggested ", "partner ")
		return Finding{check, SeverityWarning, strings.ReplaceAll(text, "\n", "; ")}
	}
	transport := c.network.NewHTTPTransport()
	defer transport.CloseIdleConnections()
	observers := slices.DeleteFunc(slices.Clone(domains), func(domain string) bool {
		_, err := api.NewClient(transport).GetOutage(ctx, domain, c.config.Domain)
		return err != nil
	})
	switch {
	case len(observers) == 0:
		return Finding{check, SeverityWarning, "no partner observes this relay, so none would report its death: " +
			"restart this relay after a change of partner_relays, and name a current Vostok relay in it"}
	case len(domains) < minPartnerCount:
		return Finding{check, SeverityWarning, fmt.Sprintf("partner_relays has %d relay, expected %d: "+
			"one for your users' second address, and one that replaces this relay if it dies", len(domains), minPartnerCount)}
	}
	return Finding{check, SeverityOK, fmt.Sprintf("%d partners accept accounts, and %d observe this relay", len(domains), len(observers))}
}
