package tunnel

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/knownissue"
)

// The end of a stream sets one write deadline for its whole buffer, which progress does not renew.
func TestKnownIssueFollowerTruncatesTheLastReplyToASlowReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replyBytes, bytesPerSecond = 2 * maxWindowBytes, 4 << 10
		near, far := net.Pipe()
		follower := startTunnel(t, near, far, func(_ []byte, connection net.Conn) {
			defer connection.Close()
			_, _ = connection.Write(make([]byte, replyBytes)) // The user notices a failure.
		})
		user, forwarded := net.Pipe()
		defer user.Close()
		go follower.Forward(nil, forwarded)
		var receivedBytes int64
		for err := error(nil); err == nil; time.Sleep(time.Second) {
			var count int64
			count, err = io.CopyN(io.Discard, user, bytesPerSecond)
			receivedBytes += count
		}
		knownissue.ExpectFailure(t, receivedBytes == replyBytes, "the user has received %d bytes, expected %d", receivedBytes, replyBytes)
	})
}
