package chat

import (
	"cmp"

	"example.org/vostok/internal/client/store"
)

// DeliveryState says what is known about the arrival of a submitted message.
type DeliveryState string

// The values of DeliveryState.
const (
	// DeliveryUnconfirmed means that the relay of a recipient has not confirmed it, and that no problem is known.
	DeliveryUnconfirmed DeliveryState = "unconfirmed"
	// DeliveryWaiting means that a problem keeps it from a recipient.
	DeliveryWaiting DeliveryState = "waiting"
	// DeliveryDelivered means that the relay of every recipient has stored it. It says nothing about reading.
	DeliveryDelivered DeliveryState = "delivered"
)

// addDeliveryStates sets Delivery and DeliveryReason of those messages that are in MessageStateSubmitted.
func addDeliveryStates(tx *store.Tx, messages []Message) error {
	var firstID, lastID int64
	for index := range messages {
		if message := &messages[index]; message.State == MessageStateSubmitted {
			firstID, lastID = min(cmp.Or(firstID, message.ID), message.ID), max(lastID, message.ID)
		}
	}
	if lastID == 0 {
		return nil
	}
	summaries, err := tx.ListUnconfirmedSummaries(firstID, lastID)
	for index := range messages {
		message := &messages[index]
		switch summary := summaries[message.ID]; {
		case message.State != MessageStateSubmitted:
		case summary.Delay != "" || summary.FailedCount > summary.CancelledCount:
			message.Delivery, message.DeliveryReason = DeliveryWaiting, cmp.Or(summary.Delay, summary.Failure)
		// A cancellation ends the queries, but the user's relay may still deliver what it has queued.
		case summary.PendingCount+summary.AssumedCount > 0, summary.Count > 0 && summary.CancelledCount == summary.Count:
			message.Delivery = DeliveryUnconfirmed
		default:
			message.Delivery = DeliveryDelivered
		}
	}
	return err
}
