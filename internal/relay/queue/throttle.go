package queue

import (
	"maps"
	"time"

	"example.org/vostok/internal/address"
)

// An account may send to AccountBurstRecipients at once, and then to that many
// per AccountRefillTime. That is four announcements of the greatest size.
const (
	AccountBurstRecipients = 100_000
	AccountRefillTime      = time.Hour
)

// throttle is the limit on recipients per account, as a generic cell rate
// algorithm. Only transactions use it, so it needs no lock. A restart or an
// aborted transaction makes it inexact, which loses no mail.
type throttle struct {
	// refilledAt is when an account has its whole burst again.
	refilledAt map[address.Address]time.Time
	// pruneSize is the size at which refilled accounts are next removed.
	pruneSize int
}

// reserveRecipients returns when account may send to recipientCount recipients.
func (t *throttle) reserveRecipients(account address.Address, recipientCount int, now time.Time) time.Time {
	if account == "" {
		return now
	}
	if len(t.refilledAt) >= t.pruneSize {
		maps.DeleteFunc(t.refilledAt, func(_ address.Address, refilledAt time.Time) bool { return refilledAt.Before(now) })
		t.pruneSize = 2*len(t.refilledAt) + 64
	}
	refilledAt := t.refilledAt[account]
	if refilledAt.Before(now) {
		refilledAt = now
	}
	refilledAt = refilledAt.Add(AccountRefillTime / AccountBurstRecipients * time.Duration(recipientCount))
	t.refilledAt[account] = refilledAt
	if start := refilledAt.Add(-AccountRefillTime); start.After(now) {
		return start
	}
	return now
}
