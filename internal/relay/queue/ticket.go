package queue

import (
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
)

// BacklogAge is the age of the oldest unsent update at which its destination
// has a backlog.
const BacklogAge = time.Minute

var (
	// ErrLimited means that the owner of a message, or the relay, has too much mail
	// queued. The caller tries again later.
	ErrLimited = errors.New("too much mail is waiting for delivery")
	// ErrUnknownTicket means that the relay has lost the message of a ticket, that
	// the ticket is a week older than timing.QueueLifetime, or that it belongs to another owner.
	ErrUnknownTicket = errors.New("unknown ticket")
)

// Ticket is a position in a relay's outgoing mail. Epoch is random for each start
// of the queue, so a relay that is restored from an old disk reuses no ticket.
type Ticket struct{ Epoch, Sequence uint64 }

// IsZero reports whether t is the position before all mail.
func (t Ticket) IsZero() bool { return t == Ticket{} }

// Terms are the conditions under which the queue takes a message.
type Terms struct {
	// Owner is charged for the message while it waits. Empty means the relay.
	Owner address.Address
	// IsTracked keeps the message's Progress, for a holder. It requires Owner.
	IsTracked bool
	// NotAfter, unless zero, is the end of a lease. No batch with the message
	// starts later, and the queue retries no deferred recipient.
	NotAfter time.Time
	Origin   Origin
}

// Progress is the state of a tracked message. It was delivered to a recipient if their domain
// is in neither Pending nor Skipped, and they are not in Exceptions.
type Progress struct {
	// Pending domains have not confirmed the message yet. They are sorted.
	Pending []string
	// Skipped domains were not sent the message before its lease ended.
	Skipped []string
	// Positions has the relay's own domain and each confirmed one, with a position at which its
	// store has the message, or the zero value.
	Positions map[string]api.Position
	// MayBeBehind means that the message is from an earlier start. A crash may have lost a cursor, so a
	// domain that was confirmed then can be pending or skipped now.
	MayBeBehind bool
	// Exceptions has the deferred and the refused recipients.
	Exceptions map[address.Address]envelope.Result
}

// IsPending reports whether domain is in Pending.
func (p Progress) IsPending(domain string) bool {
	_, found := slices.BinarySearch(p.Pending, domain)
	return found
}

// IsSettled reports whether no domain is pending.
func (p Progress) IsSettled() bool { return len(p.Pending) == 0 }

// Destination is the state of the way to one domain.
type Destination struct {
	// IsConnected is true if its mail server has answered the latest attempt. A domain that
	// does not exist, is blocked or serves no mail is down.
	IsConnected bool
	// HasBacklog is true if the oldest unsent update is older than BacklogAge, or forwards wait for room.
	HasBacklog bool
	// UpdateRoom is how many more bytes of held updates the stream would send well within a lease.
	UpdateRoom int64
	// DownSince is the first of the attempts that have failed since the last answer.
	DownSince time.Time
	// LastOutage is the length of the last one that has ended, which was at RecoveredAt on the expiry clock.
	LastOutage  time.Duration
	RecoveredAt time.Time
	// DownFor is the time since DownSince, on the expiry clock.
	DownFor time.Duration
	// MayBeBusy is true if the outage is shorter than timing.OutageThreshold, and the destination has
	// turned the latest attempt away as overloaded or is still serving it.
	MayBeBusy bool
}
