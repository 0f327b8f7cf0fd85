package network

import (
	"crypto/tls"
	"errors"
	"net"
)

// overloadAlert is access_denied (RFC 8446, section 6.2).
const overloadAlert tls.AlertError = 49

// ErrOverloaded means that a relay lacks the connections or the processor time for another client. Its
// other nodes and ports do too.
var ErrOverloaded = errors.New("the relay is overloaded; try again later")

// SendOverloadAlert answers a ClientHello without any cryptography, so that the dial fails with ErrOverloaded.
func SendOverloadAlert(socket net.Conn) {
	_, _ = socket.Write([]byte{21, 3, 3, 0, 2, 2, byte(overloadAlert)}) // The caller closes socket in any case.
}

// isOverloadAlert compares texts, because crypto/tls does not export the type of a received alert.
func isOverloadAlert(err error) bool {
	failure, isFailure := errors.AsType[*net.OpError](err)
	return isFailure && failure.Op == "remote error" && failure.Err.Error() == overloadAlert.Error()
}
