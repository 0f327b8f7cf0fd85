package api

import (
	"context"
	"fmt"
	"net/http"

	"example.org/vostok/internal/address"
)

// PathReachability takes a POST with a [ReachabilityRequest], without a login. The relay connects
// to each public port of the domain, which must have the address that the request comes from.
const PathReachability = PathPrefix + "/reachability"

// ReachabilityRequest names the caller's own relay.
type ReachabilityRequest struct {
	Domain string `json:"domain"`
}

// Validate checks the domain.
func (r ReachabilityRequest) Validate() error {
	if domain, err := address.ParseDomain(r.Domain); err != nil || domain != r.Domain {
		return fmt.Errorf("domain: %.80q is not a normalized domain", r.Domain)
	}
	return nil
}

// ReachabilityReport answers a ReachabilityRequest.
type ReachabilityReport struct {
	// UnreachableServices has the names of the services that accepted no connection.
	UnreachableServices []string `json:"unreachable_services"`
}

// CheckReachability asks the relay at domain to connect to the relay at ownDomain.
func (c *Client) CheckReachability(ctx context.Context, domain, ownDomain string) (ReachabilityReport, error) {
	var report ReachabilityReport
	err := c.send(ctx, request{domain: domain, method: http.MethodPost, path: PathReachability, body: ReachabilityRequest{ownDomain}}, &report)
	return report, err
}
