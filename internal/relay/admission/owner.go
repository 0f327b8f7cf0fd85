package admission

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/store"
)

// establishedAge is how long after its first login an account must have logged in
// again to have a share of its own.
const establishedAge = 24 * time.Hour

// origin is where a request comes from.
type origin struct {
	client budget.Owner
	// source is client, except in an exempt network, where it is the same for all connections of an address.
	source budget.Owner
	// isLimited is false for an exempt or unknown client.
	isLimited bool
	// connection is nil unless LimitListener accepted it.
	connection *connection
}

type originKey struct{}

func getOrigin(ctx context.Context) *origin {
	if from, found := ctx.Value(originKey{}).(*origin); found {
		return from
	}
	return &origin{}
}

// identifyClient treats each connection from an exempt network, such as a reverse
// proxy, as a client of its own.
func (g *Gate) identifyClient(remoteAddress string) origin {
	parsed, err := netip.ParseAddrPort(remoteAddress)
	ip, source := parsed.Addr().Unmap().WithZone(""), budget.IdentifyClient(remoteAddress)
	if err != nil || slices.ContainsFunc(g.limits.Load().ExemptNetworks, func(exempt netip.Prefix) bool { return exempt.Contains(ip) }) {
		return origin{client: budget.Owner{Class: budget.Stranger, Name: remoteAddress}, source: source}
	}
	return origin{client: source, source: source, isLimited: true}
}

// ChargeConnection returns a context whose work is charged to the client of stream.
func (g *Gate) ChargeConnection(ctx context.Context, stream net.Conn) context.Context {
	remoteAddress := stream.RemoteAddr().String()
	var from *origin
	if accepted := findConnection(stream); accepted != nil {
		from = &accepted.origin
	} else {
		from = new(g.identifyClient(remoteAddress))
	}
	return chargeOwner(context.WithValue(account.WithRemoteAddress(ctx, remoteAddress), originKey{}, from), from.client)
}

// ChargeAccount follows a login with a context from ChargeConnection. An
// established account is charged from then on, also for the connection. A new one
// keeps sharing the allowance of its client, because sign-up is free.
func (g *Gate) ChargeAccount(ctx context.Context, holder account.Account) context.Context {
	from, owner := getOrigin(ctx), budget.IdentifyAccount(holder.Address)
	if from.connection != nil {
		g.connections.recordLogin(from.connection)
	}
	if holder.LastLogin.Sub(holder.ActiveSince) < establishedAge {
		if from.isLimited {
			return ctx
		}
		owner.Class = budget.Stranger
	}
	if from.connection != nil {
		g.connections.transfer(from.connection, owner)
	}
	return chargeOwner(ctx, owner)
}

// ChargeLink charges stream to the relay at domain, which has authenticated itself on it.
func (g *Gate) ChargeLink(stream net.Conn, domain string) {
	if accepted := findConnection(stream); accepted != nil {
		g.connections.transfer(accepted, budget.IdentifyPeer(domain))
	}
}

func chargeOwner(ctx context.Context, owner budget.Owner) context.Context {
	return store.WithOwner(budget.WithOwner(ctx, owner), store.Owner(owner.String()))
}
