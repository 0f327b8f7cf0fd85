package siblings

import (
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// maxAttemptCount is per message, and bounds the history of a large group.
const maxAttemptCount = 100

// historyAttempt is a store.Attempt without its message.
type historyAttempt struct {
	Contact profile.Fingerprint `json:"contact"`
	attemptFields
}

// attemptFields is the encoding of a ledger.Attempt.
type attemptFields struct {
	To          profile.Address `json:"to"`
	Via         profile.Address `json:"via,omitempty"`
	Ticket      api.Ticket      `json:"ticket,omitempty"`
	SubmittedAt time.Time       `json:"submitted_at"`
	Outcome     ledger.Outcome  `json:"outcome"`
	OutcomeAt   time.Time       `json:"outcome_at"`
	Reason      string          `json:"reason,omitempty"`
	Count       int             `json:"count"`
}

// exportAttempts returns the attempts with which a sibling can finish the deliveries of row. It
// returns none of an old message that has arrived: a new device could not tell that a relay which is
// dead now had outlived it.
func exportAttempts(tx *store.Tx, row store.Message, now time.Time) (exported []historyAttempt, err error) {
	if !row.Outgoing || row.IsDeleted(now) {
		return nil, nil
	}
	attempts, err := tx.ListMessageAttempts(row.ID)
	isRecent := func(attempt store.Attempt) bool { return now.Sub(attempt.SubmittedAt) < ledger.ReopenWindow }
	if len(attempts) > maxAttemptCount || row.State != store.MessageFailed && !slices.ContainsFunc(attempts, isRecent) {
		return nil, err
	}
	for _, attempt := range attempts {
		exported = append(exported, historyAttempt{attempt.Contact, attemptFields(attempt.Attempt)})
	}
	return exported, err
}

func adoptAttempts(tx *store.Tx, message int64, attempts []historyAttempt) error {
	for _, attempt := range attempts {
		key := store.DeliveryKey{Message: message, Contact: attempt.Contact}
		if err := errors.Join(tx.PutAttempt(store.Attempt{DeliveryKey: key, Attempt: ledger.Attempt(attempt.attemptFields)}), tx.AdoptDelivery(key)); err != nil {
			return err
		}
	}
	return nil
}
