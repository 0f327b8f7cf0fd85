package outgoing

import (
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/store"
)

// publishCancellation is for a message without a recorded submission, which now goes to nobody. The account
// record stops the other copies of the queue from sending it, and the siblings get it as history.
func (r *reviewer) publishCancellation(message store.Message) error {
	if message.Kind != store.KindTombstone && message.IsDeleted(r.input.Now) {
		return nil // A correction of the clock may still undo the expiry.
	}
	if r.account.State.IsCancelled(message.MessageID) {
		return nil
	}
	hasSiblings, err := r.service.Records.HasLinkedSiblings(r.tx)
	if err == nil && hasSiblings && r.isShown(message) {
		err = r.tx.QueueCancelledMessage(message.ID)
	}
	if err == nil && r.isShown(message) {
		err = r.requestSubmissionCheck(message.ID)
	}
	if err != nil {
		return err
	}
	r.account.State.PutCancellations(account.Cancellation{MessageID: message.MessageID, WrittenAt: account.NewTimestamp(message.SentAt)})
	r.tx.NotifyWatcher()
	return r.service.Chat.Records.SaveAccount(r.tx, r.account)
}

// requestSubmissionCheck makes a query due for each delivery of message, because a relay may have taken it before a crash or a lost reply.
func (r *reviewer) requestSubmissionCheck(message int64) error {
	deliveries, err := r.tx.ListDeliveries(message, false)
	for _, delivery := range deliveries {
		if delivery.MayBeSubmitted = true; err == nil && delivery.IsNew && delivery.Reason == "" {
			err = r.tx.PutDelivery(delivery)
		}
	}
	return err
}
