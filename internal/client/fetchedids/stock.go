package fetchedids

import (
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/timing"
)

// maxReceivedAge exceeds the time for which a sender watches mail that a stock relay has taken.
const maxReceivedAge = timing.HandoverTimeout + api.Week

// buildReceivedBatch stands in for the fetched index that a stock relay lacks. It has account.DeriveReceivedID of the recent
// messages of the user recipient, and dates all to the previous week. Siblings that lack one of them get it as history.
func (s snapshot) buildReceivedBatch(tx *store.Tx, recipient profile.Fingerprint) (batch, error) {
	messages, err := tx.ListReceivedMessages(s.now.Add(-maxReceivedAge))
	received := batch{FetchedAt: s.now.Add(-api.Week)}
	for _, message := range messages {
		received.IDs = append(received.IDs, account.DeriveReceivedID(message.Sender, recipient, s.account.GetSalt(), message.MessageID))
	}
	return received, err
}
