package listener

import (
	"net"
	"sync/atomic"
)

// openSocketCount counts the accepted connections of all Switches, because they share
// the descriptors of the process.
var openSocketCount atomic.Int64

// computeMaxSockets leaves descriptors to the store and to outgoing links. It exceeds
// the limit on admitted connections, so that the relay can still refuse others.
func computeMaxSockets(descriptorLimit int) int64 {
	return int64(descriptorLimit - min(descriptorLimit*2/5, 768+descriptorLimit/16))
}

// countedSocket is a connection in openSocketCount.
type countedSocket struct {
	net.Conn
	isClosed atomic.Bool
}

func countSocket(connection net.Conn) net.Conn {
	openSocketCount.Add(1)
	return &countedSocket{Conn: connection}
}

func (s *countedSocket) Close() error {
	if !s.isClosed.Swap(true) {
		defer openSocketCount.Add(-1)
	}
	return s.Conn.Close()
}
