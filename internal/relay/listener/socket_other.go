//go:build !linux

package listener

import "net"

func setSocketOptions(net.Listener, bool) {}
