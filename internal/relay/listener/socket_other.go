//go:build !linux

package listener

import "net"

func limitUnsentBytes(net.Listener) {}
