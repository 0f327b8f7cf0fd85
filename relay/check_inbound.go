package relay

import (
	"context"
	"fmt"
	"strings"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
)

// checkInbound asks known relays to connect to this one, which shows a firewall that
// admits only this machine. One relay that gets through is enough, since another may have
// outbound port 25 blocked.
func (c checker) checkInbound(ctx context.Context) Finding {
	const check = "inbound"
	transport := c.network.NewHTTPTransport()
	defer transport.CloseIdleConnections()
	return c.askKnownRelays(ctx, Finding{check, SeverityWarning, "the firewall is untested from outside, because no other known relay connects back"},
		func(ctx context.Context, domain string) Finding {
			report, err := api.NewClient(transport).CheckReachability(ctx, domain, c.config.Domain)
			switch {
			case err != nil:
				return Finding{}
			case len(report.UnreachableServices) > 0:
				return Finding{check, SeverityError, fmt.Sprintf("%s cannot connect to %s; open those ports in the firewall",
					domain, strings.Join(report.UnreachableServices, ", "))}
			}
			return Finding{check, SeverityOK, fmt.Sprintf("%s can connect to all %d ports", domain, len(network.Services()))}
		})
}

// askKnownRelays calls ask for the other known relays in parallel. It returns a finding that is
// OK, or else one that has a severity, or else untested.
func (c checker) askKnownRelays(ctx context.Context, untested Finding, ask func(ctx context.Context, domain string) Finding) Finding {
	var probes []func(context.Context) Finding
	for _, domain := range c.listKnownRelays(ctx) {
		if domain != c.config.Domain {
			probes = append(probes, func(ctx context.Context) Finding { return ask(ctx, domain) })
		}
	}
	result := untested
	for _, finding := range runChecks(ctx, probes) {
		if finding.Severity != "" && result.Severity != SeverityOK {
			result = finding
		}
	}
	return result
}
