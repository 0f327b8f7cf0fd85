package listener

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClosedPeerIsDetectedBeforeItsInputIsRead(t *testing.T) {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer func() { require.NoError(t, socket.Close()) }()
	client, err := net.Dial("tcp", socket.Addr().String())
	require.NoError(t, err)
	accepted, err := socket.AcceptTCP()
	require.NoError(t, err)
	defer func() { require.NoError(t, accepted.Close()) }()
	_, err = io.WriteString(client, "hello")
	require.NoError(t, err)
	_, err = accepted.Read(make([]byte, 1))
	if require.NoError(t, err); hasPeerClosed(accepted) {
		t.Error("an open connection with unread input counts as closed")
	}
	require.NoError(t, client.Close())
	for deadline := time.Now().Add(time.Minute); !hasPeerClosed(accepted); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a closed connection with unread input counts as open")
		}
	}
}
