package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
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

func TestHistoryContinuesAfterAFailedMail(t *testing.T) {
	// Each file takes one mail, and each Sync can submit only one of those.
	const fileCount, fileSize, maxBytesPerSync = 3, 2200 << 10, 6 << 20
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
	requireNoError(t, laptop.Store.Update(t.Context(), func(tx *store.Tx) error {
		for index := range fileCount {
			now, data := laptop.Clock.Now(), make([]byte, fileSize)
			rand.Read(data)
			row := store.Message{Contact: bob.Fingerprint(), MessageID: fmt.Sprint(index), State: store.MessageReceived, SentAt: now, StoredAt: now}
			requireNoError(t, laptop.Chat.InsertMessage(tx, &row, []pgpmime.Attachment{{FileName: "photo", Data: data}}))
		}
		return laptop.Siblings.RequestComparison(tx)
	}))
	syncInTurn(laptop, phone)
	for range fileCount {
		remainingBytes.Store(maxBytesPerSync)
		syncInTurn(laptop)
	}
	syncInTurn(phone)
	if actualCount := len(phone.readAllFiles()); actualCount != fileCount {
		t.Errorf("the sibling has %d files, expected %d", actualCount, fileCount)
	}
}
