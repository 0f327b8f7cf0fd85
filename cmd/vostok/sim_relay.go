package main

import (
	"net"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/clientaddress"
	"example.org/vostok/relay"
)

// listenForSimulatedDevices returns the sockets of `relay run --simulated`, on which
// devices can present their own addresses.
func listenForSimulatedDevices(config relay.ListenConfig) (listeners map[network.Service]net.Listener, err error) {
	listeners = map[network.Service]net.Listener{}
	for service, address := range map[network.Service]string{network.Submission: config.Submission, network.IMAP: config.IMAP, network.HTTPS: config.HTTPS} {
		if listeners[service], err = clientaddress.Listen(address, service); err != nil {
			return nil, err
		}
	}
	return listeners, nil
}
