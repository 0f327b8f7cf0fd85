package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
)

func TestFileIsSentAgainOnlyOnceTheSizeLimitHasRisen(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, relayIndex := range map[string]int{"own relay": 0, "relay of the recipient": 1} {
		t.Run(name, func(t *testing.T) {
			relays, alice, bob := startChat(t, 2)
			setLimit := func(limit int64) {
				relays.Reconfigure(relayIndex, func(config *relay.Config) { config.Limits.MessageBytes = limit })
			}
			setLimit(1 << 20)
			sent := alice.sendAndGetMessage(types.Draft{Contact: bob.Fingerprint(), Text: "1", File: &types.File{Name: "file", Data: generateIncompressibleData(1 << 20)}})
			hasFailed := func() bool {
				syncDevices(alice)
				current, err := alice.GetMessage(sent.ID)
				return err == nil && current.State == types.MessageStateFailed
			}
			relays.WaitUntil("the message has failed", hasFailed)
			uploadCount := len(listEvents[types.MessageSubmitted](alice))
			for index := range int64(3) {
				setLimit(1<<20 + index)
				relays.Clock().Jump(25 * time.Hour)
				require.True(t, hasFailed())
			}
			alice.expectSubmissionCount(uploadCount)
			require.LessOrEqual(t, len(listEvents[types.MessageFailed](alice)), 1)

			setLimit(4 << 20)
			relays.Clock().Jump(25 * time.Hour)
			alice.syncUntilDelivery(types.DeliveryDelivered)
			bob.syncAndExpectInbox("1")
		})
	}
}

func TestSiblingGetsHistoryPastTheQuotaOfItsMailbox(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, laptop, bob := startChat(t, 2)
	relays.Reconfigure(0, func(config *relay.Config) { config.Limits.ChatQuotaBytes = 2 << 20 })
	phone := laptop.linkSibling()
	require.NoError(t, laptop.Store.Update(t.Context(), func(tx *store.Tx) error {
		now := laptop.Clock.Now()
		row := store.Message{Contact: bob.Fingerprint(), MessageID: "large", State: types.MessageStateReceived, SentAt: now, StoredAt: now}
		require.NoError(t, laptop.Chat.InsertMessage(tx, &row, []pgpmime.Attachment{{FileName: "large", Data: generateIncompressibleData(3 << 19)}}))
		return laptop.Siblings.RequestComparison(tx)
	}))
	relays.WaitUntil("the sibling has the file", func() bool {
		relays.Clock().Jump(time.Minute)
		syncDevices(laptop, phone)
		return len(phone.readAllFiles()) == 1
	})
}
