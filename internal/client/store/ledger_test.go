package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/ledger"
)

func TestReleasedDeliveriesBecomeAttempts(t *testing.T) {
	mustUpdate(t, openReleasedProfile(t), func(tx *Tx) error {
		outcomes := make(map[string]ledger.Outcome)
		var messages []Message
		err := tx.ScanMessages(MessageFilter{}, func(message Message) error {
			messages = append(messages, message)
			return nil
		})
		for _, message := range messages {
			attempts, listErr := tx.ListMessageAttempts(message.ID)
			if err = errors.Join(err, listErr); len(attempts) > 0 {
				outcomes[message.Text] = attempts[0].Outcome
			}
		}
		if len(outcomes) != 2 || outcomes["delivered"] != ledger.OutcomeSubmitted || outcomes["delayed"] != ledger.OutcomeDelayed {
			t.Errorf("outcomes are %v, expected one submitted and one delayed attempt", outcomes)
		}
		reviews, reviewErr := tx.ListDueReviews(time.Now(), 10)
		queued, queueErr := tx.ListQueuedMessages(10, true)
		if len(reviews) != 3 || len(queued) != 1 || queued[0] != messages[0].ID {
			t.Errorf("%d reviews are due and the messages %v are queued, expected 3 and the newest", len(reviews), queued)
		}
		return errors.Join(err, reviewErr, queueErr)
	})
}

func TestOnlyOpenDeliveriesAreReviewedWhenAContactMoves(t *testing.T) {
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) error {
		contact := Contact{Fingerprint: "A", Certificate: []byte{1}}
		err := errors.Join(tx.PutContact(contact),
			tx.PutVerdict(DeliveryKey{1, "A"}, ledger.Verdict{State: ledger.StateDelivered}),
			tx.PutVerdict(DeliveryKey{2, "A"}, ledger.Verdict{State: ledger.StateRefused}),
			tx.PutVerdict(DeliveryKey{2, "B"}, ledger.Verdict{State: ledger.StatePending}))
		contact.Addresses = []address.Address{"a@new.test"}
		err = errors.Join(err, tx.PutContact(contact))
		reviews, listErr := tx.ListDueReviews(time.Now(), 10)
		if expected := []DeliveryKey{{2, "A"}}; !slices.Equal(reviews, expected) {
			t.Errorf("reviews are %v, expected %v", reviews, expected)
		}
		return errors.Join(err, listErr)
	})
}

func TestDeleteOldDeliveriesKeepsOpenAndNewest(t *testing.T) {
	start := time.UnixMilli(1767225600000)
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) (err error) {
		for index := range minTrackedMessages + 3 {
			id, _, insertErr := tx.InsertMessage(Message{Contact: "A", Outgoing: true, MessageID: fmt.Sprint(index), State: MessageSubmitted})
			key, verdict := DeliveryKey{id, "A"}, ledger.Verdict{State: ledger.StateDelivered}
			if id == 2 {
				verdict.State = ledger.StatePending
			}
			attempt := ledger.NewAttempt(ledger.Attempt{}, "a@other.test", "me@own.test", "", start)
			err = errors.Join(err, insertErr, tx.PutVerdict(key, verdict), tx.PutAttempt(Attempt{key, attempt}))
		}
		err = errors.Join(err, tx.DeleteOldDeliveries(start.Add(time.Hour)))
		for _, table := range []string{"deliveries", "attempts"} {
			remaining, listErr := listRows(tx, decodeColumn[int], "SELECT message FROM "+table+" ORDER BY message LIMIT 2")
			if err = errors.Join(err, listErr); !slices.Equal(remaining, []int{2, 4}) {
				t.Errorf("the oldest %s are those of messages %v, expected 2 and 4", table, remaining)
			}
		}
		return err
	})
}

func TestDeletingAMessageReviewsItsOpenDeliveries(t *testing.T) {
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) error {
		message := Message{Contact: "A", Outgoing: true, MessageID: "id", State: MessageSubmitted}
		id, _, err := tx.InsertMessage(message)
		message.ID = id
		err = errors.Join(err, tx.PutVerdict(DeliveryKey{id, "A"}, ledger.Verdict{State: ledger.StatePending}), tx.TombstoneMessage(message))
		reviews, listErr := tx.ListDueReviews(time.Now(), 10)
		if len(reviews) != 1 {
			t.Errorf("reviews are %v, expected the delivery of the deleted message", reviews)
		}
		return errors.Join(err, listErr)
	})
}
