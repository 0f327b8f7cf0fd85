package testnet

import "net"

// ReservePort returns a free port of 127.0.0.1, and leaves a connection to it in TIME_WAIT.
// For a minute the kernel then assigns the port to nobody, while a server that
// sets SO_REUSEADDR can bind it.
func ReservePort() (int, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	outgoing, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return 0, err
	}
	defer outgoing.Close()
	incoming, err := listener.Accept()
	if err != nil {
		return 0, err
	}
	return listener.Addr().(*net.TCPAddr).Port, incoming.Close()
}
