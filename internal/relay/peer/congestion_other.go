//go:build !linux

package peer

import "net"

func preferBBR(net.Conn) {}
