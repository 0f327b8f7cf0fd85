package engine

import (
	"bytes"
	"crypto/rand"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

type countingConnection struct {
	net.Conn
	readBytes *atomic.Int64
}

func (c countingConnection) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	c.readBytes.Add(int64(count))
	return count, err
}

func (d *testDevice) sendRandomFile(to *testDevice, size int) {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	d.sendDraft(types.Draft{Contact: to.Fingerprint(), Text: "file", File: &types.File{Name: "a", Data: data}})
	d.relays.WaitUntilSettled()
}

func TestLargeFileIsDownloadedFromOneAddress(t *testing.T) {
	const fileSize = 2 << 20
	relays, alice, bob := startChat(t, 3)
	_, err := bob.AddAddress(t.Context(), relays.Domain(2))
	require.NoError(t, err)
	relays.Clock().Jump(15 * time.Minute) // The hold ends.
	alice.importDevice(bob)
	alice.sendRandomFile(bob, fileSize)

	var readBytes atomic.Int64
	options := bob.buildOptions()
	options.Network = options.Network.WithConnectionWrapper(func(socket net.Conn) net.Conn { return countingConnection{socket, &readBytes} })
	bob.adoptClient(Open(bob.directory, options)).syncAndExpectInbox("file")
	// One copy has 1.87 times the size of the file, and each listing adds 256 KiB.
	if readBytes.Load() > 5*fileSize/2 {
		t.Errorf("the device has read %d bytes for a file of %d, expected one copy", readBytes.Load(), fileSize)
	}
	mailboxes, err := profile.Read(bob.Profile, (*store.Tx).ListMailboxes)
	require.NoError(t, err)
	for _, mailbox := range mailboxes {
		progress, err := profile.Read(bob.Profile, func(tx *store.Tx) (store.MailboxProgress, error) {
			progress, _, err := tx.GetMailboxProgress(mailbox.Address)
			return progress, err
		})
		if err != nil || progress.Acknowledged.UID == 0 || progress.StoredDigest == "" {
			t.Errorf("the progress of %s is %+v, %v; expected an acknowledged copy", mailbox.Address, progress, err)
		}
	}
}

func TestDamagedCopyDoesNotSuppressTheLargeFileOnAnotherRelay(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	firstLogin := bob.getFirstLogin()
	alice.sendRandomFile(bob, 300<<10)
	genuine := relays.FetchMail(firstLogin)[0]
	damaged := bytes.Clone(genuine)
	copy(damaged[len(damaged)/2+bytes.IndexByte(damaged[len(damaged)/2:], '\n')+1:], "AAAAAAAAAAAAAAAA")
	fetchDirectly := func(mailbox profile.Address, raw []byte) {
		require.NoError(t, bob.receiveBatch(t.Context(), mailbox, 1, []fetch.Message{{UID: 1, Raw: raw}}))
	}
	isCopy := func() bool {
		filter := &copyFilter{client: bob.Client}
		defer filter.releaseLock()
		isCopy, err := filter.isCopy(t.Context(), append([]byte("Received: by another relay\r\n"), genuine[:40<<10]...))
		require.NoError(t, err)
		return isCopy
	}
	added, err := bob.Moves.SaveAddition(t.Context(), relays.Domain(2))
	require.NoError(t, err)
	require.NoError(t, added.Announce(t.Context()))
	if fetchDirectly(added.GetResult(t.Context(), nil).Address, damaged); isCopy() || len(bob.listInbox()) > 0 {
		t.Fatal("a damaged copy counts as stored")
	}
	if fetchDirectly(firstLogin.Address, genuine); !isCopy() {
		t.Error("the genuine copy does not count as stored")
	}
}

func TestStalledDownloadDelaysAnotherMailboxOnlyOnce(t *testing.T) {
	_, _, bob := startChat(t, 2)
	head := append([]byte("Content-Type: text/plain\r\n\r\n"), make([]byte, 40<<10)...)
	stalled, waiting := &copyFilter{client: bob.Client}, &copyFilter{client: bob.Client, remainingWait: time.Millisecond}
	for _, filter := range []*copyFilter{stalled, waiting} {
		if isCopy, err := filter.isCopy(t.Context(), head); isCopy || err != nil {
			t.Fatalf("isCopy = %t, %v; expected a download", isCopy, err)
		}
	}
	if stalled.lock == nil || waiting.lock != nil || waiting.remainingWait > 0 {
		t.Errorf("the filters are %+v and %+v, expected that the second has used up its wait for the first", stalled, waiting)
	}
}
