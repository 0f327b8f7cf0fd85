//go:build !linux

package listener

import (
	"net"
	"syscall"
)

func hasPeerClosed(syscall.Conn) bool { return false }

func setSocketOptions(net.Listener, bool) {}
