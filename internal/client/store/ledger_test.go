package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/format/cert"
)

// describeDeliveries returns a word for the delivery of each outgoing message, by its text.
func describeDeliveries(t *testing.T, s *Store) map[string]string {
	t.Helper()
	descriptions := make(map[string]string)
	mustUpdate(t, s, func(tx *Tx) error {
		var messages []Message
		err := tx.ScanMessages(MessageFilter{}, func(message Message) error {
			messages = append(messages, message)
			return nil
		})
		for _, message := range messages {
			deliveries, listErr := tx.ListDeliveries(message.ID, false)
			err = errors.Join(err, listErr)
			for _, delivery := range deliveries {
				switch {
				case !delivery.IsOpen():
					descriptions[message.Text] = string(delivery.State)
				case delivery.IsNew:
					descriptions[message.Text] = "new"
				case delivery.Receipt.IsHandover():
					descriptions[message.Text] = "handed over"
				default:
					descriptions[message.Text] = fmt.Sprintf("%d submission %s", delivery.Targets[0].Count, delivery.Targets[0].Problem)
				}
			}
		}
		return err
	})
	return descriptions
}

// The named commit wrote each profile. Its user has sent "old", and 40 days later "delivered", "delayed" (to a
// relay that is down), "unconfirmed" (without a later sync) and "queued" (offline).
func TestUpgradeConvertsTheDeliveriesOfEachRelease(t *testing.T) {
	withTickets := map[string]string{"old": "closed", "delivered": "handed over", "delayed": "1 submission delayed", "unconfirmed": "1 submission ", "queued": "new"}
	for commit, expected := range map[string]map[string]string{
		"7266670": {"old": "closed", "delivered": "handed over", "delayed": "handed over", "unconfirmed": "handed over", "queued": "new"},
		"dcdf494": withTickets,
		"8252bf8": withTickets,
	} {
		t.Run(commit, func(t *testing.T) {
			s := openCompressedProfile(t, "testdata/deliveries-"+commit+".db.gz")
			if actual := describeDeliveries(t, s); !maps.Equal(actual, expected) {
				t.Errorf("the deliveries are %q, expected %q", actual, expected)
			}
			if upgraded, created := describeSchema(t, s), describeSchema(t, createStore(t, t.TempDir())); !slices.Equal(upgraded, created) {
				t.Errorf("the upgraded schema is %q, expected %q", upgraded, created)
			}
			mustUpdate(t, s, func(tx *Tx) error {
				changed, changedErr := tx.ListChangedDeliveries(10)
				queued, err := tx.ListQueuedMessages(10, true)
				if len(changed) != len(expected) || !slices.Equal(queued, []int64{5}) {
					t.Errorf("%d deliveries await a review and the messages %v are queued, expected %d and the last", len(changed), queued, len(expected))
				}
				return errors.Join(changedErr, err)
			})
		})
	}
}

func TestUpgradeKeepsADelayThatSchemaVersion2Recorded(t *testing.T) {
	expected := map[string]string{"delivered": "handed over", "delayed": "1 submission delayed", "queued": "new"}
	if actual := describeDeliveries(t, openReleasedProfile(t)); !maps.Equal(actual, expected) {
		t.Errorf("the deliveries are %q, expected %q", actual, expected)
	}
}

// Commit dcdf494 wrote the profile. Its user has a sibling, a draining address, a contact on
// relay2.test, and the messages "delivered" and "incoming".
func TestOpenUpgradesSchemaVersion3(t *testing.T) {
	mustUpdate(t, openCompressedProfile(t, "testdata/schema-3.db.gz"), func(tx *Tx) error {
		if _, found, err := tx.GetState(InventoryRequestStateName); !found {
			t.Errorf("the profile has no request for an inventory; error %v", err)
		}
		domains, err := tx.ListWatchedDomains()
		if !slices.Equal(domains, []string{"relay2.test"}) {
			t.Errorf("the watched domains are %q, expected relay2.test", domains)
		}
		return err
	})
}

func putState(tx *Tx, message int64, contact cert.Fingerprint, state ledger.State) error {
	return tx.PutDecision(DeliveryKey{message, contact}, ledger.Decision{Delivery: ledger.Delivery{State: state}})
}

func expectChanged(t *testing.T, tx *Tx, expected ...DeliveryKey) error {
	t.Helper()
	changed, err := tx.ListChangedDeliveries(10)
	if !slices.Equal(changed, expected) {
		t.Errorf("the deliveries %v await a review, expected %v", changed, expected)
	}
	return err
}

func TestOnlyOpenDeliveriesAreReviewedWhenAContactMoves(t *testing.T) {
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) error {
		contact := Contact{Fingerprint: "A", Certificate: []byte{1}}
		err := errors.Join(tx.PutContact(contact), putState(tx, 1, "A", ledger.StateClosed), putState(tx, 2, "A", ledger.StateDelivered),
			putState(tx, 3, "A", ledger.StateRefused), putState(tx, 3, "B", ledger.StatePending))
		contact.Addresses = []address.Address{"a@new.test"}
		return errors.Join(err, tx.PutContact(contact), expectChanged(t, tx, DeliveryKey{2, "A"}, DeliveryKey{3, "A"}))
	})
}

func TestDeletingAMessageReviewsItsOpenDeliveries(t *testing.T) {
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) error {
		message := Message{Contact: "A", Outgoing: true, MessageID: "id", State: types.MessageStateSubmitted}
		id, _, err := tx.InsertMessage(message)
		message.ID = id
		return errors.Join(err, putState(tx, id, "A", ledger.StatePending), tx.TombstoneMessage(message), expectChanged(t, tx, DeliveryKey{id, "A"}))
	})
}

func TestValidReceiptsCostNoRowsAndSurviveARestart(t *testing.T) {
	const deliveryCount = 2000
	now := time.UnixMilli(1767225600000)
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) error {
		err := tx.PutContact(Contact{Fingerprint: "A", Addresses: []address.Address{"a@other.test"}, Certificate: []byte{1}})
		for sequence := range uint64(deliveryCount) {
			delivery := ledger.Delivery{State: ledger.StateDelivered, Receipt: ledger.Receipt{Address: "a@other.test", Position: api.Position{Epoch: 1, Sequence: sequence}}}
			err = errors.Join(err, tx.PutDecision(DeliveryKey{int64(sequence), "A"}, ledger.Decision{Delivery: delivery, ReviewAt: now.Add(time.Hour)}))
		}
		before := tx.GetReadRowCount()
		due, dueErr := tx.ListDueDeliveries(now, true)
		domains, domainsErr := tx.ListWatchedDomains()
		if rowCount := tx.GetReadRowCount() - before; len(due) != 0 || len(domains) != 1 || rowCount != 1 {
			t.Errorf("%d deliveries are due, %d domains are watched and %d rows were read; expected 0, 1 and 1", len(due), len(domains), rowCount)
		}
		// The relay has lost only its last commit.
		lineage := api.Lineage{{Epoch: 2}, {Epoch: 1, Sequence: deliveryCount - 2}}
		return errors.Join(err, dueErr, domainsErr, tx.PutDomains(ledger.Domains{"other.test": {State: api.DomainUp, Lineage: lineage}}),
			expectChanged(t, tx, DeliveryKey{deliveryCount - 1, "A"}))
	})
}
