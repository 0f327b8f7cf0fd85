package listener

import (
	"errors"
	"io"
	"net"
	"testing"

	"example.org/vostok/internal/network"
)

func TestConnectionsGoToLastOpenListener(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	sockets := NewSwitch(socket, network.SMTP)
	dialSocket := func() net.Conn {
		connection, err := net.Dial("tcp", sockets.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	requireAccepted := func(attached net.Listener, dialed net.Conn) {
		t.Helper()
		accepted, err := attached.Accept()
		if err != nil || accepted.RemoteAddr().String() != dialed.LocalAddr().String() {
			t.Fatalf("Accept returned %v, %v; expected the connection from %v", accepted, err, dialed.LocalAddr())
		}
		accepted.Close()
	}
	requireClosed := func(attached net.Listener) {
		t.Helper()
		if _, err := attached.Accept(); !errors.Is(err, net.ErrClosed) {
			t.Fatalf("Accept returned %v, expected net.ErrClosed", err)
		}
	}

	early := dialSocket()
	first := sockets.Attach()
	requireAccepted(first, early)
	first.Close()
	if _, err := dialSocket().Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("read without an open listener returned %v, expected EOF", err)
	}
	second, third := sockets.Attach(), sockets.Attach()
	requireClosed(second)
	requireAccepted(third, dialSocket())
	if err := sockets.Close(); err != nil {
		t.Fatal(err)
	}
	requireClosed(third)
}
