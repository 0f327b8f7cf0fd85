package peer

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLinkSocketUsesBBRIfTheKernelHasIt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	expected, actual := "", ""
	controlErr := raw.Control(func(descriptor uintptr) {
		if expected = "reno"; unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") == nil {
			expected = "bbr"
		}
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	})
	if err = errors.Join(controlErr, err); err != nil {
		t.Fatal(err)
	}
	newLinkSocket(connection)
	controlErr = raw.Control(func(descriptor uintptr) {
		actual, err = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	if err = errors.Join(controlErr, err); err != nil || actual != expected {
		t.Errorf("the congestion control is %q with error %v, expected %q", actual, err, expected)
	}
}
