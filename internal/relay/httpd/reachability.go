package httpd

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
)

// reachabilityTimeout leaves the caller time to get the answer if a firewall drops the connections.
const reachabilityTimeout = 5 * time.Second

// ReachabilityAPI lets another relay's operator test their firewall from outside.
type ReachabilityAPI struct{ Network *network.Network }

// ListRoutes returns the endpoint.
func (a ReachabilityAPI) ListRoutes() []Route {
	return []Route{{"POST " + api.PathReachability, AccessPublic, a.postReachability}}
}

// postReachability connects only to the caller, so that nobody can direct the relay at a third host.
func (a ReachabilityAPI) postReachability(request *http.Request, _ address.Address) (any, error) {
	body, err := decodeBody[api.ReachabilityRequest](request, maxSmallBodySize)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), reachabilityTimeout)
	defer cancel()
	caller, err := netip.ParseAddrPort(request.RemoteAddr)
	if err != nil || !a.Network.HasAddress(ctx, body.Domain, net.TCPAddrFromAddrPort(caller)) {
		return nil, api.Errorf(api.CodeForbidden, "the request does not come from an address of %s", body.Domain)
	}
	services, report := network.Services(), api.ReachabilityReport{}
	failures := make([]error, len(services))
	var attempts sync.WaitGroup
	for index, service := range services {
		attempts.Go(func() { failures[index] = a.Network.ProbeAddress(ctx, body.Domain, service, caller.Addr()) })
	}
	attempts.Wait()
	for index, service := range services {
		if failures[index] != nil {
			report.UnreachableServices = append(report.UnreachableServices, service.String())
		}
	}
	return report, nil
}
