package admission

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/netip"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/ratelimit"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/witness"
)

// uploadSlots is the total of the budget for uploads that are being decoded and
// committed. It bounds what chat waits for in the store.
const uploadSlots = 128

// Limits are the settings of a Gate. Except for Accounts, 0 means no limit.
type Limits struct {
	// Accounts bounds the active accounts. Zero closes sign-ups.
	Accounts int
	// Connections bounds the open connections of all public services together.
	Connections int
	// RecipientsPerHour bounds the mail and the updates that one account sends.
	RecipientsPerHour int
	// AccountsPerConnection is how many new accounts are expected to share one connection.
	AccountsPerConnection int
	// GetFreeDiskBytes bounds the new accounts, unless it is nil or fails.
	GetFreeDiskBytes func() (uint64, error)

	// The remaining limits apply to each client outside ExemptNetworks.
	ConnectionsPerClient int
	SignUpsPerHour       int
	FailedLoginsPerHour  int
	// NewRecipientsPerHour bounds the recipients of all new accounts of one client.
	NewRecipientsPerHour int
	ExemptNetworks       []netip.Prefix
}

// Gate enforces Limits. It implements account.Gate, and is safe for concurrent
// use.
type Gate struct {
	limits        atomic.Pointer[Limits]
	store         *store.Store
	clock         *clock.Clock
	memory        *budget.Budget
	recipients    *ratelimit.Limiter[address.Address]
	newRecipients *ratelimit.Limiter[budget.Owner]
	signUps       *ratelimit.Limiter[budget.Owner]
	failedLogins  *ratelimit.Limiter[budget.Owner]
	uploads       *budget.Budget
	processors    processorQueue
	// startedAt is in real time.
	startedAt time.Time
	// The lanes of processors: for the connections that have logged in, and for handshakes by port.
	handshakes     [network.SubmissionSTARTTLS + 1]lane
	linkHandshakes lane
	inputs         lane
	computations   *budget.Budget
	work           *ratelimit.Limiter[budget.Owner]
	freeWork       *ratelimit.Limiter[budget.Owner]
	sharedWork     *ratelimit.Limiter[struct{}]
	connections    connectionTable

	peerLookups, ownLookups lookupShare

	// copies is nil without KeepCopies.
	copies *witness.Copies

	refusedConnections, refusedLogins, refusedSignUps atomic.Uint64
	// overloadedAt is when the limit on connections last affected a client, or nil.
	overloadedAt atomic.Pointer[time.Time]
	// disk is the last result of Limits.GetFreeDiskBytes that was well above the reserve, or nil.
	disk atomic.Pointer[diskReading]
}

// New returns a Gate for the accounts in database. memory may be nil.
func New(database *store.Store, timeSource *clock.Clock, memory *budget.Budget, limits Limits) *Gate {
	gate := &Gate{
		store: database, clock: timeSource, memory: memory, uploads: budget.New(uploadSlots), startedAt: time.Now(),
		computations: newProcessorBudget(), work: ratelimit.New[budget.Owner](timeSource, workBurst, workPeriod),
		freeWork:      ratelimit.New[budget.Owner](timeSource, freeWorkBurst, workPeriod),
		sharedWork:    ratelimit.New[struct{}](timeSource, processorCount*sharedWorkRate, time.Second),
		recipients:    ratelimit.New[address.Address](timeSource, 1, time.Hour),
		newRecipients: ratelimit.New[budget.Owner](timeSource, 1, time.Hour),
		signUps:       ratelimit.New[budget.Owner](timeSource, 1, time.Hour),
		failedLogins:  ratelimit.New[budget.Owner](timeSource, 1, time.Hour),
	}
	gate.peerLookups.slots, gate.ownLookups.slots = newProcessorBudget(), newProcessorBudget()
	gate.connections.initialize(timeSource, func() { gate.overloadedAt.Store(new(timeSource.Now())) })
	gate.SetLimits(limits)
	return gate
}

// SetLimits keeps the open connections and what each client has used. An open connection also keeps
// its exemption, or the lack of one. Calls must not overlap.
func (g *Gate) SetLimits(limits Limits) {
	for _, limit := range []*int{
		&limits.Connections, &limits.RecipientsPerHour, &limits.ConnectionsPerClient, &limits.SignUpsPerHour,
		&limits.FailedLoginsPerHour, &limits.NewRecipientsPerHour, &limits.AccountsPerConnection,
	} {
		*limit = min(cmp.Or(*limit, math.MaxInt32), math.MaxInt32)
	}
	g.recipients.SetAmount(limits.RecipientsPerHour)
	g.newRecipients.SetAmount(limits.NewRecipientsPerHour)
	g.signUps.SetAmount(limits.SignUpsPerHour)
	g.failedLogins.SetAmount(limits.FailedLoginsPerHour)
	g.connections.setLimit(limits.Connections)
	if previous := g.limits.Swap(&limits); previous != nil && limits.Connections > previous.Connections {
		g.overloadedAt.Store(nil) // The new limit has not been reached.
	}
}

// LimitError is a refusal by a rate limit. It matches account.ErrLimited, and its
// text is safe to show to the peer.
type LimitError struct {
	reason string
	// RetryAfter is the time until the same request is within the limit.
	RetryAfter time.Duration
}

func newLimitError(retryAfter time.Duration, format string, limit int) error {
	return &LimitError{fmt.Sprintf(format, limit), retryAfter}
}

func (e *LimitError) Error() string {
	return fmt.Sprintf("%s; try again in %v", e.reason, (e.RetryAfter + time.Second - 1).Truncate(time.Second))
}

func (e *LimitError) Unwrap() error { return account.ErrLimited }

// AdmitLogin refuses a client that has had too many failed logins.
func (g *Gate) AdmitLogin(ctx context.Context) error {
	if from := getOrigin(ctx); from.isLimited {
		if delay := g.failedLogins.GetDelay(from.client, 1); delay > 0 {
			g.refusedLogins.Add(1)
			return newLimitError(delay, "your IP address has exceeded %d failed logins per hour", g.limits.Load().FailedLoginsPerHour)
		}
	}
	return nil
}

// RecordWrongPassword counts a failed login.
func (g *Gate) RecordWrongPassword(ctx context.Context) {
	if from := getOrigin(ctx); from.isLimited {
		g.failedLogins.Allow(from.client, 1)
	}
}

// AdmitCopies refuses, with a *LimitError, what would take sender past its rate of
// recipients. A request that exceeds a rate by itself uses up a whole hour, so that
// it is only delayed too.
func (g *Gate) AdmitCopies(sender address.Address, recipientCount int) error {
	if delay := g.recipients.Take(sender, min(recipientCount, g.limits.Load().RecipientsPerHour)); delay > 0 {
		return newLimitError(delay, "your account has exceeded %d recipients per hour", g.limits.Load().RecipientsPerHour)
	}
	return nil
}

// AdmitRecipients is AdmitCopies for a request, with a context from ChargeAccount.
// It also charges a new account's recipients to its client.
func (g *Gate) AdmitRecipients(ctx context.Context, sender address.Address, recipientCount int) error {
	if err := g.AdmitCopies(sender, recipientCount); err != nil {
		return err
	}
	if from := getOrigin(ctx); from.isLimited && budget.GetOwner(ctx) == from.client {
		if delay := g.newRecipients.Take(from.client, min(recipientCount, g.limits.Load().NewRecipientsPerHour)); delay > 0 {
			g.recipients.Take(sender, -min(recipientCount, g.limits.Load().RecipientsPerHour))
			return newLimitError(delay, "the new accounts of your IP address have exceeded %d recipients per hour", g.limits.Load().NewRecipientsPerHour)
		}
		g.borrowSharedWork(from.client, recipientCount/recipientsPerWorkUnit)
	}
	return nil
}

// AdmitUpload waits for the turn of ctx's owner to decode and commit an upload. The
// caller must have read the whole body, so that a slow client delays no other, and
// calls release afterwards. An overloaded relay returns budget.ErrBusy.
func (g *Gate) AdmitUpload(ctx context.Context) (release func(), err error) {
	slot, err := g.uploads.ReserveWithin(ctx, MaxRequestWait, budget.GetOwner(ctx), 1)
	return slot.Release, err
}

// MaxRequestWait is how long an API request waits for a resource. It is shorter
// than the timeouts of clients, so that they learn when to return, and no work is
// done for one that has given up.
const MaxRequestWait = 8 * time.Second

// Stats counts the open connections, and the refusals since the start.
type Stats struct {
	Connections                                       uint64
	RefusedConnections, RefusedLogins, RefusedSignUps uint64
	ConnectionLimit, EvictedConnections               uint64
	// IsOverloaded is true if ConnectionLimit has closed or refused a connection within overloadPeriod.
	IsOverloaded bool
}

// GetStats returns the current counts.
func (g *Gate) GetStats() Stats {
	return Stats{uint64(g.connections.getCount()), g.refusedConnections.Load(), g.refusedLogins.Load(), g.refusedSignUps.Load(),
		uint64(g.limits.Load().Connections), evictionCount.Get(), g.isOverloaded()}
}
