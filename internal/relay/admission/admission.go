// Package admission limits what one client can take from a relay: connections,
// failed logins, new accounts and recipients. It also paces uploads under overload.
//
// A client is an IPv4 address or an IPv6 /64 network. The counts are in memory,
// and start again when the relay does.
package admission

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/ratelimit"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
)

// ipv6ClientBits is the length of the prefix that one subscriber gets at least.
const ipv6ClientBits = 64

// Limits are the settings of a Gate.
type Limits struct {
	// Accounts bounds the active accounts. Zero closes sign-ups.
	Accounts int
	// Connections bounds the open connections of all public services together.
	Connections int
	// RecipientsPerHour bounds the mail and the updates that one account sends.
	RecipientsPerHour int

	// The remaining limits apply to each client outside ExemptNetworks.
	ConnectionsPerClient int
	SignUpsPerHour       int
	FailedLoginsPerHour  int
	ExemptNetworks       []netip.Prefix
}

// Gate enforces Limits. It implements account.Gate, and is safe for concurrent
// use.
type Gate struct {
	limits       Limits
	store        *store.Store
	recipients   *ratelimit.Limiter[address.Address]
	signUps      *ratelimit.Limiter[netip.Prefix]
	failedLogins *ratelimit.Limiter[netip.Prefix]
	uploads      *uploadQueue

	refusedConnections, refusedLogins, refusedSignUps atomic.Uint64

	mutex               sync.Mutex
	connectionCount     int
	connectionsByClient map[netip.Prefix]int
}

// New returns a Gate for the accounts in database.
func New(database *store.Store, timeSource *clock.Clock, limits Limits) *Gate {
	return &Gate{
		limits: limits, store: database, connectionsByClient: map[netip.Prefix]int{}, uploads: newUploadQueue(),
		recipients:   ratelimit.New[address.Address](timeSource, limits.RecipientsPerHour, time.Hour),
		signUps:      ratelimit.New[netip.Prefix](timeSource, limits.SignUpsPerHour, time.Hour),
		failedLogins: ratelimit.New[netip.Prefix](timeSource, limits.FailedLoginsPerHour, time.Hour),
	}
}

// identifyClient returns the client at a "host:port" address. isLimited is false
// for an exempt or unknown client.
func (g *Gate) identifyClient(remoteAddress string) (client netip.Prefix, isLimited bool) {
	parsed, err := netip.ParseAddrPort(remoteAddress)
	if err != nil {
		return client, false
	}
	ip := parsed.Addr().Unmap().WithZone("")
	if slices.ContainsFunc(g.limits.ExemptNetworks, func(exempt netip.Prefix) bool { return exempt.Contains(ip) }) {
		return client, false
	}
	return netip.PrefixFrom(ip, min(ip.BitLen(), ipv6ClientBits)).Masked(), true
}

// AdmitLogin refuses a client that has had too many failed logins.
func (g *Gate) AdmitLogin(ctx context.Context) error {
	if client, isLimited := g.identifyClient(account.GetRemoteAddress(ctx)); isLimited && g.failedLogins.IsExhausted(client) {
		g.refusedLogins.Add(1)
		return fmt.Errorf("your IP address has exceeded %d failed logins per hour; %w", g.limits.FailedLoginsPerHour, account.ErrLimited)
	}
	return nil
}

// RecordWrongPassword counts a failed login.
func (g *Gate) RecordWrongPassword(ctx context.Context) {
	if client, isLimited := g.identifyClient(account.GetRemoteAddress(ctx)); isLimited {
		g.failedLogins.Allow(client, 1)
	}
}

// AdmitSignUp refuses a new account if the relay is full or shutting down, or if
// the client has made too many.
func (g *Gate) AdmitSignUp(ctx context.Context) error {
	capacity, err := g.GetCapacity(ctx)
	if err != nil {
		return err
	}
	switch client, isLimited := g.identifyClient(account.GetRemoteAddress(ctx)); {
	case capacity.Shutdown.Notice != nil:
		err = fmt.Errorf("%w, because it shuts down on %s", account.ErrSignUpsClosed, capacity.Shutdown.Notice.Date.Format(time.DateOnly))
	case capacity.FreeAccounts == 0:
		err = fmt.Errorf("%w, because it has reached its limit of %d", account.ErrSignUpsClosed, g.limits.Accounts)
	case isLimited && !g.signUps.Allow(client, 1):
		err = fmt.Errorf("your IP address has exceeded %d new accounts per hour; %w", g.limits.SignUpsPerHour, account.ErrLimited)
	default:
		return nil
	}
	g.refusedSignUps.Add(1)
	return err
}

// AdmitRecipients refuses, with account.ErrLimited, a request that would take the
// sender past its rate of recipients. One that exceeds the rate by itself uses up
// a whole hour, so that it is only delayed too.
func (g *Gate) AdmitRecipients(sender address.Address, recipientCount int) error {
	if g.recipients.Allow(sender, min(recipientCount, g.limits.RecipientsPerHour)) {
		return nil
	}
	return fmt.Errorf("your account has exceeded %d recipients per hour; %w", g.limits.RecipientsPerHour, account.ErrLimited)
}

// Capacity says whether a relay takes new users.
type Capacity struct {
	Shutdown shutdown.State
	// FreeAccounts is the number of accounts that can still be created.
	FreeAccounts uint64
}

// GetCapacity returns the current capacity.
func (g *Gate) GetCapacity(ctx context.Context) (capacity Capacity, err error) {
	err = g.store.View(ctx, func(reader store.Reader) error {
		if capacity.Shutdown, err = shutdown.Load(reader); err != nil || capacity.Shutdown.Notice != nil {
			return err
		}
		activeCount, err := account.Count(reader, account.Active)
		capacity.FreeAccounts = uint64(max(int64(g.limits.Accounts)-int64(activeCount), 0))
		return err
	})
	return capacity, err
}

// Stats counts the open connections, and the refusals since the start.
type Stats struct {
	Connections                                       uint64
	RefusedConnections, RefusedLogins, RefusedSignUps uint64
}

// GetStats returns the current counts.
func (g *Gate) GetStats() Stats {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return Stats{uint64(g.connectionCount), g.refusedConnections.Load(), g.refusedLogins.Load(), g.refusedSignUps.Load()}
}
