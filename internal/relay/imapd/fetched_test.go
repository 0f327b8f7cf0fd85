package imapd_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
)

// listFetched reports for each UID below lastUID whether its message counts as fetched. It records the fetch of lastUID.
func (s *testServer) listFetched(lastUID uint32) (fetched []bool) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = s.Mailboxes.Run(ctx) })
	defer running.Wait()
	defer cancel()
	isFetched := func(uid uint32) (result bool) {
		s.View(func(reader store.Reader) error {
			message, _, err := s.Mailboxes.GetMessage(reader, alice, uid)
			result = !message.IsUnfetchedChat()
			return err
		})
		return result
	}
	for s.Mailboxes.RecordFetch(alice, []uint32{lastUID}); !isFetched(lastUID); { // Fetches are recorded in order.
		time.Sleep(time.Millisecond)
	}
	for uid := uint32(1); uid < lastUID; uid++ {
		fetched = append(fetched, isFetched(uid))
	}
	return fetched
}

func TestCommandPipelinedBehindAFetchConfirmsNoDownload(t *testing.T) {
	s := startServer(t, 2)
	c := s.connect(loginCommand, "SELECT INBOX")
	_, err := io.WriteString(c.conn, "a UID FETCH 1 BODY.PEEK[]\r\n")
	require.NoError(t, err)
	_, err = c.reader.Peek(1) // The server has read the first command alone.
	require.NoError(t, err)
	_, err = io.WriteString(c.conn, "b LOGOUT\r\n")
	require.NoError(t, err)
	_, _ = io.Copy(io.Discard, c.reader) // It returns once the session has ended.
	require.Equal(t, []bool{false}, s.listFetched(2))
}

func TestDownloadIsConfirmedByAFlagOrByTheNextCommandOfDeltaChat(t *testing.T) {
	s := startServer(t, 4)
	s.connect(loginCommand, "SELECT INBOX", "UID FETCH 1:2 BODY.PEEK[]", `UID STORE 1 +FLAGS (\Seen)`, "NOOP")
	s.connect(loginCommand, deltaChatID, "SELECT INBOX", "UID FETCH 3 BODY.PEEK[]", "NOOP")
	require.Equal(t, []bool{true, false, true}, s.listFetched(4))
}

func TestFurtherFetchConfirmsNoDownload(t *testing.T) {
	s := startServer(t, 3)
	c := s.connect(loginCommand, deltaChatID, "SELECT INBOX", "UID FETCH 1 BODY.PEEK[]", "UID FETCH 2 BODY.PEEK[]", "FETCH 3 FLAGS")
	require.NoError(t, c.conn.CloseWrite())
	_, _ = io.Copy(io.Discard, c.reader) // It returns once the session has ended.
	require.Equal(t, []bool{false, false}, s.listFetched(3))
}

// RFC 3501 section 6.4.5 makes the FETCH set \Seen before the client has the message.
func TestSeenFlagOfAFetchCountsOnlyAfterTheNextCommand(t *testing.T) {
	s := startServer(t, 5)
	for _, commands := range []string{"a UID FETCH 1 BODY[]\r\n", "a UID FETCH 2 BODY[]\r\nb LOGOUT\r\n"} {
		c := s.connect(loginCommand, "SELECT INBOX")
		_, err := io.WriteString(c.conn, commands)
		require.NoError(t, errors.Join(err, c.conn.CloseWrite()))
		_, _ = io.Copy(io.Discard, c.reader) // It returns once the session has ended.
	}
	s.connect(loginCommand, "SELECT INBOX", "UID FETCH 3 BODY[]", "UID FETCH 4 BODY[]<0.1>", "NOOP")
	require.Equal(t, []bool{false, false, true, false}, s.listFetched(5))
	s.connect(loginCommand, "SELECT INBOX", "UID FETCH 1 BODY[]", `UID STORE 2 +FLAGS (\Seen)`)
	require.Equal(t, []bool{true, true, true, false}, s.listFetched(5))
}
