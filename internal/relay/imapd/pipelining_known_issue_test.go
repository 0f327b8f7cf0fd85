package imapd_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/store"
)

func TestKnownIssueCommandPipelinedBehindAFetchConfirmsIt(t *testing.T) {
	s := startServer(t, 2)
	c := s.connect(loginCommand, "SELECT INBOX")
	_, fetchErr := io.WriteString(c.conn, "a UID FETCH 1 BODY.PEEK[]\r\n")
	_, peekErr := c.reader.Peek(1) // The server has read the first command alone.
	if _, err := io.WriteString(c.conn, "b LOGOUT\r\n"); errors.Join(fetchErr, peekErr, err) != nil {
		t.Fatal(fetchErr, peekErr, err)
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
	for s.Mailboxes.RecordFetch(alice, []uint32{2}); isUnfetched(2); { // Fetches are recorded in order.
		time.Sleep(time.Millisecond)
	}
	knownissue.ExpectFailure(t, isUnfetched(1), "a message that the client has not read counts as fetched")
}
