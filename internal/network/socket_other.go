//go:build !linux || race

package network

import "net"

// UseRawSystemCalls returns connection. The race detector needs the ordinary system
// calls, to see that a write precedes the read of its data.
func UseRawSystemCalls(connection net.Conn) net.Conn { return connection }
