package network

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestRawSystemCallsKeepTheContractOfAConnection(t *testing.T) {
	nettest.TestConn(t, func() (client, server net.Conn, stop func(), err error) {
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, nil, nil, err
		}
		defer socket.Close()
		if client, err = net.Dial("tcp", socket.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		if server, err = socket.Accept(); err != nil {
			return nil, nil, nil, err
		}
		return UseRawSystemCalls(client), UseRawSystemCalls(server), func() { _, _ = client.Close(), server.Close() }, nil
	})
}
