package imapd_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/knownissue"
)

// The server sees only that the command has arrived after its response was sent.
func TestKnownIssueCommandAfterAnUnreadFetchCountsInTheStatus(t *testing.T) {
	s := startServer(t, 2)
	c := s.connect(loginCommand, "SELECT INBOX")
	_, err := io.WriteString(c.conn, "a UID FETCH 1 BODY[]\r\n")
	require.NoError(t, err)
	_, err = c.reader.Peek(1) // The server has sent the response.
	require.NoError(t, err)
	_, err = io.WriteString(c.conn, "b LOGOUT\r\n")
	require.NoError(t, err)
	_, _ = io.Copy(io.Discard, c.reader) // It returns once the session has ended.
	knownissue.ExpectFailure(t, !s.listFetched(2)[0], "a message that the client has not read counts as fetched")
}
