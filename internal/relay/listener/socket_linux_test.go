package listener

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestClosedPeerIsDetectedBeforeItsInputIsRead(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(err)
	defer func() { requireNoError(socket.Close()) }()
	client, err := net.Dial("tcp", socket.Addr().String())
	requireNoError(err)
	accepted, err := socket.AcceptTCP()
	requireNoError(err)
	defer func() { requireNoError(accepted.Close()) }()
	_, err = io.WriteString(client, "hello")
	requireNoError(err)
	_, err = accepted.Read(make([]byte, 1))
	if requireNoError(err); hasPeerClosed(accepted) {
		t.Error("an open connection with unread input counts as closed")
	}
	requireNoError(client.Close())
	for deadline := time.Now().Add(time.Minute); !hasPeerClosed(accepted); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a closed connection with unread input counts as open")
		}
	}
}
