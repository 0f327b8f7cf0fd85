package relay

import (
	"fmt"
	"net"
	"strconv"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/listener"
)

// listenOff is the value of listen.submission_starttls that binds no socket.
const listenOff = "off"

// bindSTARTTLSSocket binds the optional second submission port. The relay works
// without it, so only an address that the operator has chosen must be free.
func (s *Server) bindSTARTTLSSocket() error {
	const service = network.SubmissionSTARTTLS
	configured := s.config.Listen.SubmissionSTARTTLS
	if s.sockets[service] != nil || configured == listenOff {
		return nil
	}
	listenAddress := configured
	if configured == "" {
		if bound, isTCP := s.Addr(network.Submission).(*net.TCPAddr); !isTCP || bound.Port != network.Submission.StandardPort() ||
			s.options.Listeners[network.Submission] != nil {
			return nil
		}
		host, _, _ := net.SplitHostPort(s.config.Listen.Submission) // It has been validated.
		listenAddress = net.JoinHostPort(host, strconv.Itoa(service.StandardPort()))
	}
	switch socket, err := listener.Listen(listenAddress, service); {
	case err == nil:
		s.sockets[service] = listener.NewSwitch(socket, service)
	case configured != "":
		return fmt.Errorf("listen.%s: %w", service, err)
	default:
		s.options.Logger.Warn("submission with STARTTLS is off", "error", err)
	}
	return nil
}
