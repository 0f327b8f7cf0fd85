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

// setSocketOptions applies to the connections of socket. They work without the options
// too, so errors are ignored. With waitsForInput, one wake-up serves the accept and the first read.
func setSocketOptions(socket net.Listener, waitsForInput bool) {
	if withDescriptor, isSocket := socket.(syscall.Conn); isSocket {
		if raw, err := withDescriptor.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
				if waitsForInput {
					_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, acceptDelaySeconds)
				}
			})
		}
	}
}
