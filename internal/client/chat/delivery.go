package chat

import (
	"cmp"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
)

// addDeliveryStates sets Delivery and DeliveryReason of those messages that are in MessageStateSubmitted.
func addDeliveryStates(tx *store.Tx, messages []types.Message) error {
	var submittedIDs []int64
	for index := range messages {
		if message := &messages[index]; message.State == types.MessageStateSubmitted {
			submittedIDs = append(submittedIDs, message.ID)
		}
	}
	if len(submittedIDs) == 0 {
		return nil
	}
	summaries, err := tx.ListUnconfirmedSummaries(submittedIDs)
	for index := range messages {
		message := &messages[index]
		switch summary := summaries[message.ID]; {
		case message.State != types.MessageStateSubmitted:
		case summary.Delay != "" || summary.FailedCount > summary.CancelledCount:
			message.Delivery, message.DeliveryReason = types.DeliveryWaiting, cmp.Or(summary.Delay, summary.Failure)
		// A cancellation ends the queries, but the user's relay may still deliver what it has queued.
		case summary.PendingCount+summary.AssumedCount+summary.AbandonedCount > 0, summary.Count > 0 && summary.CancelledCount == summary.Count:
			message.Delivery = types.DeliveryUnconfirmed
		default:
			message.Delivery = types.DeliveryDelivered
		}
	}
	return err
}
