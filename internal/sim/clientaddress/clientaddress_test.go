package clientaddress

import (
	"io"
	"net"
	"testing"

	"example.org/vostok/internal/network"
)

func TestOnlyAPrefixChangesTheRemoteAddress(t *testing.T) {
	socket, err := Listen("127.0.0.1:0", network.IMAP)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	for _, expected := range []string{"127.0.0.1", "198.19.0.7"} {
		connection, err := net.Dial("tcp", socket.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if expected != "127.0.0.1" {
			connection = Present(connection, Derive(1<<16+7))
		}
		for _, part := range []string{"first ", "second"} {
			if count, err := io.WriteString(connection, part); err != nil || count != len(part) {
				t.Fatalf("wrote %d bytes with error %v, expected %d", count, err, len(part))
			}
		}
		connection.Close()
		accepted, err := socket.Accept()
		if err != nil {
			t.Fatal(err)
		}
		content, err := io.ReadAll(accepted)
		if actual := accepted.RemoteAddr().(*net.TCPAddr).IP.String(); err != nil || string(content) != "first second" || actual != expected {
			t.Errorf("read %q from %s with error %v, expected the address %s", content, actual, err, expected)
		}
		accepted.Close()
	}
}
