package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/network"
)

const photoSize = 1 << 20

// interruptedConnection calls interrupt before each read beyond half of a photo.
type interruptedConnection struct {
	net.Conn
	readSize  int
	interrupt func() error
}

func (c *interruptedConnection) Read(buffer []byte) (int, error) {
	if c.readSize > photoSize/2 {
		if err := c.interrupt(); err != nil {
			return 0, err
		}
	}
	count, err := c.Conn.Read(buffer)
	c.readSize += count
	return count, err
}

// openWithInterruption opens the profile again, with an interruptedConnection to each mailbox on relay 0.
func (d *testDevice) openWithInterruption(interrupt func() error) *testDevice {
	return d.openWithMailboxConnection(func(connection net.Conn) net.Conn {
		return &interruptedConnection{Conn: connection, interrupt: interrupt}
	})
}

// openWithMailboxConnection opens the profile again, and passes each connection to a mailbox on relay 0 through wrap.
func (d *testDevice) openWithMailboxConnection(wrap func(net.Conn) net.Conn) *testDevice {
	other := &testDevice{t: d.t, relays: d.relays, directory: d.directory}
	options := other.buildOptions()
	options.Network = options.Network.WithDialer(func(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, protocol, hostPort)
		if err == nil && hostPort == d.relays.Addr(0, network.IMAP).String() {
			connection = wrap(connection)
		}
		return connection, err
	})
	return other.adoptClient(Open(d.directory, options))
}

// startGroupWithBacklog leaves a photo in Alice's mailbox, and behind it Bob's replacement of Carol by Dave.
func startGroupWithBacklog(t *testing.T) (groupID string, alice, carol, dave *testDevice) {
	group, alice, bob, carol := startGroup(t)
	dave = createTestDevice(t, bob.relays, 3)
	bob.importDevice(dave)
	photo := make([]byte, photoSize)
	_, _ = rand.Read(photo)
	bob.sendDraft(types.Draft{Contact: alice.Fingerprint(), File: &types.File{Name: "photo", Data: photo}})
	bob.relays.WaitUntilSettled()
	bob.requireGroup(bob.RemoveGroupMember(t.Context(), group.ID, carol.Fingerprint()))
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	bob.relays.WaitUntilSettled()
	return group.ID, alice, carol, dave
}

func TestSendFinishesASlowFetch(t *testing.T) {
	groupID, alice, carol, dave := startGroupWithBacklog(t)
	alice = alice.openWithInterruption(sync.OnceValue(func() error {
		time.Sleep(sendRefreshTimeout + time.Second/2)
		return nil
	}))
	_, err := alice.SendDraft(t.Context(), types.Draft{Group: groupID, Text: "secret"})
	require.NoError(t, err)
	syncInTurn(alice, carol, dave)
	require.NotContains(t, carol.listInbox(), "secret")
	require.Contains(t, dave.listInbox(), "secret")
}

func TestNoMessageIsSubmittedAfterAFetchThatBrokeOff(t *testing.T) {
	groupID, alice, carol, _ := startGroupWithBacklog(t)
	broken := alice.openWithInterruption(func() error { return io.ErrUnexpectedEOF })
	message, err := broken.SendDraft(t.Context(), types.Draft{Group: groupID, Text: "secret"})
	require.NoError(t, err)
	require.Equal(t, types.MessageStateQueued, message.State)
	require.ErrorContains(t, broken.Sync(t.Context()), "must be read first")
	require.ErrorContains(t, broken.readBeforeSending(t.Context()), "must be read first")
	syncInTurn(alice, carol)
	require.NotContains(t, carol.listInbox(), "secret")
	message, err = alice.GetMessage(message.ID)
	require.NoError(t, err)
	require.Equal(t, types.MessageStateSubmitted, message.State)
}

func TestMoveStaysSavedAfterAFetchThatBrokeOff(t *testing.T) {
	_, alice, _, _ := startGroupWithBacklog(t)
	result, err := alice.openWithInterruption(func() error { return io.ErrUnexpectedEOF }).Move(t.Context(), alice.relays.Domain(3), types.MoveOptions{})
	require.NoError(t, err)
	require.Equal(t, types.ChangeStateSaved, result.State)
	require.Contains(t, result.Problem, "must be read first")
}

func TestDeferredSendWaitsForTheDownloadOfRun(t *testing.T) {
	groupID, alice, carol, dave := startGroupWithBacklog(t)
	isDownloading := make(chan struct{})
	alice = alice.openWithInterruption(sync.OnceValue(func() error {
		close(isDownloading)
		time.Sleep(time.Second)
		return nil
	}))
	var submission DeferredSubmission
	sendErr := make(chan error)
	go func() {
		<-isDownloading
		for alice.getCurrentFetch() == nil {
			time.Sleep(time.Millisecond)
		}
		_, err := alice.SendDraft(submission.Attach(t.Context()), types.Draft{Group: groupID, Text: "secret"})
		sendErr <- err
	}()
	alice.startRun()
	require.NoError(t, <-sendErr)
	require.NoError(t, submission.Flush(t.Context()))
	syncInTurn(carol, dave)
	require.NotContains(t, carol.listInbox(), "secret")
	require.Contains(t, dave.listInbox(), "secret")
}

// getCurrentFetch returns nil until Run has started a fetch.
func (d *testDevice) getCurrentFetch() *fetchRound {
	for _, started := range d.followers.Range {
		return started.(*follower).currentFetch.Load()
	}
	return nil
}

func TestStalledDownloadFromAFormerRelayBlocksNoMessage(t *testing.T) {
	t.Parallel()
	for name, isDeferred := range map[string]bool{"send": false, "chat": true} {
		t.Run(name, func(t *testing.T) {
			relays, alice, bob := startChat(t, 2)
			carol := createTestDevice(t, relays, 1)
			carol.importDevice(alice)
			_, err := alice.Move(t.Context(), relays.Domain(1), types.MoveOptions{NoForward: true, Now: true})
			require.NoError(t, err)
			photo := make([]byte, photoSize)
			_, _ = rand.Read(photo)
			carol.sendDraft(types.Draft{Contact: alice.Fingerprint(), File: &types.File{Name: "photo", Data: photo}})
			relays.WaitUntilSettled()
			var isStalled atomic.Bool
			alice = alice.openWithStalledDownload(&isStalled)
			ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second) // A stalled fetch fails after 30 s.
			defer cancel()
			sendCtx := ctx
			var submission DeferredSubmission
			if isDeferred {
				alice.startRun()
				relays.WaitUntil("the download stalls", isStalled.Load)
				sendCtx = submission.Attach(ctx)
			}
			_, err = alice.Send(sendCtx, bob.Fingerprint(), "urgent")
			require.NoError(t, errors.Join(err, submission.Flush(ctx), ctx.Err()))
			require.True(t, isStalled.Load())
			relays.WaitUntil("Bob has the message", func() bool {
				syncDevices(bob)
				return slices.Contains(bob.listInbox(), "urgent")
			})
		})
	}
}

// stalledConnection reads nothing beyond half of a photo.
type stalledConnection struct {
	interruptedConnection
	markClosed func()
}

func (c *stalledConnection) Close() error {
	c.markClosed()
	return c.Conn.Close()
}

// openWithStalledDownload opens the profile again, with a stalledConnection to each mailbox on relay 0.
func (d *testDevice) openWithStalledDownload(isStalled *atomic.Bool) *testDevice {
	return d.openWithMailboxConnection(func(connection net.Conn) net.Conn {
		closed := make(chan struct{})
		return &stalledConnection{interruptedConnection{Conn: connection, interrupt: func() error {
			isStalled.Store(true)
			<-closed
			return net.ErrClosed
		}}, sync.OnceFunc(func() { close(closed) })}
	})
}

func TestDeferredMessageToAContactIsSavedDuringADownload(t *testing.T) {
	_, alice, carol, _ := startGroupWithBacklog(t)
	var isStalled atomic.Bool
	alice = alice.openWithStalledDownload(&isStalled)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- alice.Run(ctx) }()
	alice.relays.WaitUntil("the download stalls", isStalled.Load)
	download := alice.getCurrentFetch()
	message, err := alice.Send(new(DeferredSubmission).AttachWithoutWait(ctx), carol.Fingerprint(), "urgent")
	select {
	case <-download.done:
		t.Error("Send has waited for the end of the download")
	default:
	}
	cancel()
	require.NoError(t, errors.Join(err, <-done))
	require.Equal(t, types.MessageStateQueued, message.State)
}
