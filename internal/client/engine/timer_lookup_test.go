package engine

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert/certtest"
)

func TestMessageWithAnotherTimerDoesNotReadTheWholeChat(t *testing.T) {
	now, bob := time.Now(), certtest.NewUser(t, "bob@relay2.test")
	d := newOfflineDevice(t, bob)
	d.receiveDated(bob, now.Add(-time.Minute), buildTimerNotice(3600))
	rowCounts := make([]int, 100)
	for index := range rowCounts {
		sentAt := now.Add(time.Duration(index) * time.Second)
		row := store.Message{Contact: bob.Identity.Fingerprint(), MessageID: strconv.Itoa(index), State: types.MessageStateReceived, SentAt: sentAt, StoredAt: sentAt}
		require.NoError(t, d.Store.Update(t.Context(), func(tx *store.Tx) error {
			err := d.InsertMessage(tx, &row, nil)
			rowCounts[index] = tx.GetReadRowCount()
			return err
		}))
	}
	if rowCounts[99] > rowCounts[9] {
		t.Errorf("message 100 reads %d rows, expected the %d of message 10", rowCounts[99], rowCounts[9])
	}
}
