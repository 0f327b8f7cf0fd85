package peer

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// preferBBR selects the congestion control BBR, if the kernel has it. On a long path with random loss, it carries
// 25 times as much as the usual default; see journal/long-round-trips.md.
func preferBBR(connection net.Conn) {
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		// After any failure, the connection works with the system's default.
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
			})
		}
	}
}
