package imapd_test

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"example.org/vostok/internal/relay/store"
)

// The server cannot tell a FETCH that follows a response from a pipelined one that
// the network has delayed.
func TestFurtherFetchConfirmsNoDownload(t *testing.T) {
	s := startServer(t, 3)
	c := s.connect(loginCommand, "SELECT INBOX", "UID FETCH 1 BODY.PEEK[]", "UID FETCH 2 BODY.PEEK[]", "FETCH 3 FLAGS")
	if err := c.conn.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	_, _ = io.Copy(io.Discard, c.reader) // It returns once the session has ended.
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = s.Mailboxes.Run(ctx) })
	defer running.Wait()
	defer cancel()
	isUnfetched := func(uid uint32) (result bool) {
		s.View(func(reader store.Reader) error {
			message, _, err := s.Mailboxes.GetMessage(reader, alice, uid)
			result = message.IsUnfetchedChat()
			return err
		})
		return result
	}
	for s.Mailboxes.RecordFetch(alice, []uint32{3}); isUnfetched(3); { // Fetches are recorded in order.
		time.Sleep(time.Millisecond)
	}
	if !isUnfetched(1) || !isUnfetched(2) {
		t.Error("a FETCH command has confirmed the response to an earlier one")
	}
}
