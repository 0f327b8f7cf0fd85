package queue

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
)

const (
	// BacklogAge is the age of the oldest unsent update at which its destination
	// has a backlog.
	BacklogAge = time.Minute
	// OutageThreshold is the time without contact after which a destination may
	// have died with the mail that it accepted.
	OutageThreshold = 10 * time.Minute
)

var (
	// ErrLimited means that the owner of a message, or the relay, has too much mail
	// queued. The caller tries again later.
	ErrLimited = errors.New("too much mail is waiting for delivery")
	// ErrUnknownTicket means that the relay has lost the message of a ticket, that
	// the ticket is a week older than Lifetime, or that it belongs to another owner.
	ErrUnknownTicket = errors.New("unknown ticket")
)

// Ticket is a position in a relay's outgoing mail. Epoch is random for each start
// of the queue, so a relay that is restored from an old disk reuses no ticket.
type Ticket struct{ Epoch, Sequence uint64 }

// IsZero reports whether t is the position before all mail.
func (t Ticket) IsZero() bool { return t == Ticket{} }

// String returns the form that ParseTicket reads.
func (t Ticket) String() string { return fmt.Sprintf("%016x-%d", t.Epoch, t.Sequence) }

// ParseTicket is the inverse of Ticket.String.
func ParseTicket(text string) (Ticket, error) {
	epochText, sequenceText, _ := strings.Cut(text, "-")
	epoch, epochErr := strconv.ParseUint(epochText, 16, 64)
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 64)
	if epochErr != nil || sequenceErr != nil {
		return Ticket{}, fmt.Errorf("invalid ticket %.40q: expected a hexadecimal epoch, a hyphen and a decimal sequence", text)
	}
	return Ticket{epoch, sequence}, nil
}

// MarshalText implements encoding.TextMarshaler.
func (t Ticket) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Ticket) UnmarshalText(text []byte) (err error) {
	*t, err = ParseTicket(string(text))
	return err
}

// Terms are the conditions under which the queue takes a message.
type Terms struct {
	// Owner is charged for the message while it waits. Empty means the relay.
	Owner address.Address
	// IsTracked keeps the message's Progress. It requires Owner.
	IsTracked bool
	// NotAfter, unless zero, is the end of a lease. No batch with the message
	// starts later, and the queue retries no deferred recipient.
	NotAfter time.Time
	Origin   Origin
}

// Progress is the state of one message. A recipient has it durably if their domain
// is in none of Pending, Skipped and Lost, and they are not in Exceptions.
type Progress struct {
	// Pending domains have not confirmed the message yet. They are sorted.
	Pending []string
	// Skipped domains were not sent the message before its lease ended.
	Skipped []string
	// Positions has the relay's own domain and each confirmed one, with a position at which its
	// store has the message, or the zero value.
	Positions map[string]api.Position
	// Lost domains confirmed the message, and later showed a mark from before it.
	Lost []string
	// LostPeriods has, for each of Lost, the period from the acceptance of the message to the detection of its loss.
	LostPeriods []api.Gap
	// Unmarked domains took the chat without a mark, so no mark shows its loss.
	Unmarked []string
	// Down has the unreachable domains, pending or not, with the start of the outage.
	Down map[string]time.Time
	// Forwarded has the closing relays whose drains have passed the message on, with
	// the time at which they said so.
	Forwarded map[string]time.Time
	// ClaimIDs is as in api.MessageProgress.
	ClaimIDs map[string]int64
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
	// IsForeign is true if it is connected, and that server is not a Vostok relay.
	IsForeign bool
	// HasBacklog is true if the oldest unsent update is older than BacklogAge.
	HasBacklog bool
	// DownSince is the first of the attempts that have failed since the last answer.
	DownSince time.Time
	// DownFor is the time since DownSince, on the expiry clock.
	DownFor time.Duration
	// ForwardedAllAt is when a closing relay last said that its drains had
	// forwarded everything.
	ForwardedAllAt time.Time
}
