package server

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/admission"
)

// listPrivateNetworks returns the loopback and private ranges (RFC 1918, RFC 4193).
func listPrivateNetworks() (networks []netip.Prefix) {
	for _, text := range []string{"127.0.0.0/8", "10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "::1/128", "fc00::/7"} {
		networks = append(networks, netip.MustParsePrefix(text))
	}
	return networks
}

func (l LimitsConfig) getAdmissionLimits() admission.Limits {
	return admission.Limits{
		Accounts: l.Accounts, Connections: l.Connections, RecipientsPerHour: l.RecipientsPerHour, ConnectionsPerClient: l.ConnectionsPerClient,
		SignUpsPerHour: l.SignUpsPerHour, FailedLoginsPerHour: l.FailedLoginsPerHour, ExemptNetworks: l.ExemptNetworks,
	}
}

// buildRefusal returns how service turns away a connection past the limits.
// Write errors are ignored: the connection is closed next in any case.
func buildRefusal(service network.Service, tlsConfig *tls.Config) admission.RefuseFunc {
	return func(connection net.Conn, reason string) {
		if service != network.SMTP {
			connection = tls.Server(connection, tlsConfig)
		}
		switch service {
		case network.SMTP, network.Submission:
			fmt.Fprintf(connection, "421 4.7.0 %s\r\n", reason)
		case network.IMAP:
			fmt.Fprintf(connection, "* BYE [UNAVAILABLE] %s\r\n", reason)
		case network.HTTPS:
			// A client takes a response that precedes its request for an error.
			if _, err := http.ReadRequest(bufio.NewReader(io.LimitReader(connection, maxHeaderBytes))); err == nil {
				fmt.Fprint(connection, "HTTP/1.1 429 Too Many Requests\r\nConnection: close\r\nContent-Type: application/json\r\n\r\n")
				_ = json.NewEncoder(connection).Encode(api.Errorf(api.CodeRateLimited, "%s", reason))
			}
		}
		connection.Close()
	}
}
