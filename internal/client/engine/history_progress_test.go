package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/testutil"
)

// limitedConnection fails once remainingBytes, which connections share, have been written.
type limitedConnection struct {
	net.Conn
	remainingBytes *atomic.Int64
}

func (c limitedConnection) Write(data []byte) (int, error) {
	if c.remainingBytes.Add(-int64(len(data))) < 0 {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return c.Conn.Write(data)
}

// transferHistory gives a device messageCount messages, and returns how many of them its sibling has
// after three syncs of the device, each of which can write maxBytesPerSync.
func transferHistory(t *testing.T, messageCount, filesPerMessage, fileSize int, maxBytesPerSync int64) int {
	_, laptop, bob := startChat(t, 2)
	phone := laptop.linkSibling()
	var remainingBytes atomic.Int64
	remainingBytes.Store(maxBytesPerSync)
	options := laptop.buildOptions()
	options.Network = options.Network.WithDialer(func(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, protocol, hostPort)
		if err != nil {
			return nil, err
		}
		return limitedConnection{connection, &remainingBytes}, nil
	})
	laptop.adoptClient(Open(laptop.directory, options))
	require.NoError(t, laptop.Store.Update(t.Context(), func(tx *store.Tx) error {
		for index := range messageCount {
			now, data := laptop.Clock.Now(), make([]byte, fileSize)
			rand.Read(data)
			row := store.Message{Contact: bob.Fingerprint(), MessageID: fmt.Sprint(index), State: types.MessageStateReceived, SentAt: now, StoredAt: now}
			require.NoError(t, laptop.Chat.InsertMessage(tx, &row, slices.Repeat([]pgpmime.Attachment{{FileName: "photo", Data: data}}, filesPerMessage)))
		}
		return laptop.Siblings.RequestComparison(tx)
	}))
	syncInTurn(laptop, phone)
	for range 3 {
		remainingBytes.Store(maxBytesPerSync)
		syncInTurn(laptop)
	}
	syncInTurn(phone)
	return len(phone.readAllFiles())
}

func TestHistoryContinuesAfterAFailedMail(t *testing.T) {
	testutil.SkipIfShort(t)
	// Each message takes one mail, and each Sync can submit only one of those.
	if messageCount := transferHistory(t, 3, 1, 2200<<10, 6<<20); messageCount != 3 {
		t.Errorf("the sibling has %d messages, expected 3", messageCount)
	}
}

func TestFragmentsContinueAfterAFailedMail(t *testing.T) {
	testutil.SkipIfShort(t)
	// The message takes two fragments, and each Sync can submit only one of those.
	if messageCount := transferHistory(t, 1, 199, 30<<10, 9<<20); messageCount != 1 {
		t.Errorf("the sibling has %d messages, expected 1", messageCount)
	}
}
