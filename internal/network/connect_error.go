package network

import "fmt"

// ConnectError means that no host of a relay has accepted a connection and completed its handshake.
type ConnectError struct {
	domain  string
	service Service
	cause   error
}

func (e *ConnectError) Error() string {
	return fmt.Sprintf("connect to %s (%s): %v", e.domain, e.service, e.cause)
}

func (e *ConnectError) Unwrap() error { return e.cause }
