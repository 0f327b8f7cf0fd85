package listener

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds the kernel's memory for a client that does not read. Data in
// flight is not counted, so the throughput of a long path does not suffer.
const maxUnsentBytes = 32 << 10

// limitUnsentBytes sets an option of socket that its connections inherit. Without it
// they work too, so errors are ignored.
func limitUnsentBytes(socket net.Listener) {
	if withDescriptor, isSocket := socket.(syscall.Conn); isSocket {
		if raw, err := withDescriptor.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
			})
		}
	}
}
