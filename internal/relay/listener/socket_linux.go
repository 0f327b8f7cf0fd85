package listener

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds the kernel's memory for a client that does not read. Data in
// flight is not counted, so the throughput of a long path does not suffer.
const maxUnsentBytes = 32 << 10

// acceptDelaySeconds is how long the kernel keeps a connection whose client has not yet spoken.
const acceptDelaySeconds = 1

// maxBacklog connections wait in the kernel. Under overload, more would be served only after their clients' timeouts.
const maxBacklog = 1024

// hasPeerClosed reports whether the other side will send nothing more.
func hasPeerClosed(socket syscall.Conn) (hasClosed bool) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed socket.
			count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
			hasClosed = err == nil && count > 0
		})
	}
	return hasClosed
}

// setSocketOptions applies to the connections of socket. They work without the options
// too, so errors are ignored. With waitsForInput, one wake-up serves the accept and the first read.
func setSocketOptions(socket net.Listener, waitsForInput bool) {
	if withDescriptor, isSocket := socket.(syscall.Conn); isSocket {
		if raw, err := withDescriptor.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
				_ = unix.Listen(int(descriptor), maxBacklog)
				if waitsForInput {
					_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, acceptDelaySeconds)
				}
			})
		}
	}
}
