package relay

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/netip"

	"example.org/vostok/internal/governor"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/httpd"
	"example.org/vostok/internal/relay/listener"
	"example.org/vostok/internal/relay/mailbox"
)

const (
	// minMemoryBytes is the least value of LimitsConfig.MemoryBytes.
	minMemoryBytes = 256 << 20
	// Buffers get a quarter of the memory, up to maxBufferBytes. More would only
	// lengthen the queue before the store.
	maxBufferBytes = 512 << 20
	// baseMemoryBytes is left for the store's caches and the program itself.
	baseMemoryBytes = 256 << 20
	minConnections  = 1000
	// maxRefusedHeaderBytes is what is read of a request on a refused connection.
	maxRefusedHeaderBytes = 16 << 10
)

// LimitsConfig holds the limits on sizes, connections and logins. A client is an
// IPv4 address or an IPv6 /64 network.
type LimitsConfig struct {
	MessageBytes     int64 `toml:"message_bytes" comment:"Larger messages are refused."`
	ChatQuotaBytes   int64 `toml:"chat_quota_bytes" comment:"A mailbox with this much chat defers new chat. Nothing is evicted."`
	UpdateQuotaBytes int64 `toml:"update_quota_bytes" comment:"The same for relay list updates, shared fairly among sending relays."`
	MemoryBytes      int64 `toml:"memory_bytes" comment:"The memory that the relay fits itself into. 0 means that of the machine, or the limit of its container or service."`

	Accounts              int            `toml:"accounts" comment:"Sign-ups close at this many active accounts. 0 closes them now."`
	Connections           int            `toml:"connections" comment:"Open connections on all ports. The memory and the limit of file descriptors may allow fewer."`
	AccountsPerConnection int            `toml:"accounts_per_connection" comment:"New accounts that the relay accepts for each unused connection. Raise it if fewer than half of your users are connected at a time."`
	RecipientsPerHour     int            `toml:"recipients_per_hour" comment:"Recipients of the mail and the updates of one account. More are deferred."`
	ConnectionsPerClient  int            `toml:"connections_per_client" comment:"A client is an IPv4 address or an IPv6 /64 network."`
	SignUpsPerHour        int            `toml:"sign_ups_per_hour" comment:"New accounts from one client."`
	FailedLoginsPerHour   int            `toml:"failed_logins_per_hour" comment:"Past this many wrong passwords, a client's logins are deferred."`
	NewRecipientsPerHour  int            `toml:"new_recipients_per_hour" comment:"Recipients of all accounts of one client in their first day. More are deferred."`
	ExemptNetworks        []netip.Prefix `toml:"exempt_networks" comment:"The limits per client do not apply to these, such as a reverse proxy."`
}

func newLimitsConfig() LimitsConfig {
	defaults := mailbox.DefaultLimits()
	return LimitsConfig{
		MessageBytes: 50 << 20, ChatQuotaBytes: defaults.ChatQuotaBytes, UpdateQuotaBytes: defaults.UpdateQuotaBytes,
		Accounts: 1_000_000, Connections: 500_000, AccountsPerConnection: 2, RecipientsPerHour: 250_000,
		ConnectionsPerClient: 4000, SignUpsPerHour: 1000, FailedLoginsPerHour: 1000, NewRecipientsPerHour: 250_000,
		ExemptNetworks: listPrivateNetworks(),
	}
}

func (l LimitsConfig) validate() error {
	if l.MemoryBytes != 0 && l.MemoryBytes < minMemoryBytes {
		return fmt.Errorf("limits.memory_bytes is %d, expected 0 or at least %d", l.MemoryBytes, minMemoryBytes)
	}
	return errors.Join(
		checkPositive("limits.connections", l.Connections),
		checkPositive("limits.accounts_per_connection", l.AccountsPerConnection),
		checkPositive("limits.recipients_per_hour", l.RecipientsPerHour),
		checkPositive("limits.connections_per_client", l.ConnectionsPerClient),
		checkPositive("limits.new_recipients_per_hour", l.NewRecipientsPerHour),
		checkPositive("limits.sign_ups_per_hour", l.SignUpsPerHour),
		checkPositive("limits.failed_logins_per_hour", l.FailedLoginsPerHour),
		checkPositive("limits.message_bytes", l.MessageBytes),
		checkPositive("limits.chat_quota_bytes", l.ChatQuotaBytes),
		checkPositive("limits.update_quota_bytes", l.UpdateQuotaBytes),
	)
}

// GetMemoryBytes returns MemoryBytes, or else what the process may use.
func (l LimitsConfig) GetMemoryBytes() int64 {
	if l.MemoryBytes != 0 {
		return l.MemoryBytes
	}
	return governor.DetectMemoryBytes()
}

// buildAdmissionServices builds what the other services charge their work to.
func (s *Server) buildAdmissionServices(set *services) {
	limits := s.getAdmissionLimits()
	s.options.Logger.Debug("limits", "memory_bytes", s.getLimits().GetMemoryBytes(), "buffer_bytes", s.computeBufferBytes(), "connections", limits.Connections)
	set.memory = budget.NewMemory(s.computeBufferBytes())
	set.gate = admission.New(s.store, s.options.Clock, set.memory, limits)
}

// computeBufferBytes follows from the memory at the start, as the sizes of the caches do.
func (s *Server) computeBufferBytes() int64 {
	return min(s.config.Limits.GetMemoryBytes()/4, maxBufferBytes)
}

func (s *Server) getAdmissionLimits() admission.Limits {
	limits, descriptorLimit := s.getLimits(), listener.GetDescriptorLimit()
	if s.node.Load() != nil {
		// A follower's users take none of the leader's descriptors, and each node guards its own.
		descriptorLimit = min(descriptorLimit, math.MaxInt32/NodeCount) * NodeCount
	}
	return admission.Limits{
		Accounts: limits.Accounts, AccountsPerConnection: limits.AccountsPerConnection, GetFreeDiskBytes: s.readFreeDiskBytes,
		Connections:       min(limits.Connections, computeConnectionLimit(limits.GetMemoryBytes()-s.computeBufferBytes(), descriptorLimit)),
		RecipientsPerHour: limits.RecipientsPerHour, ConnectionsPerClient: limits.ConnectionsPerClient, SignUpsPerHour: limits.SignUpsPerHour,
		FailedLoginsPerHour: limits.FailedLoginsPerHour, NewRecipientsPerHour: limits.NewRecipientsPerHour, ExemptNetworks: limits.ExemptNetworks,
	}
}

// computeConnectionLimit returns how many public connections fit into the memory and
// the descriptors, beside the store's files, the links that this relay opens, and the
// connections that wait to be admitted.
func computeConnectionLimit(memoryBytes int64, descriptorLimit int) int {
	byMemory := max((memoryBytes-baseMemoryBytes)/admission.ConnectionBytes, minConnections)
	return int(min(byMemory, int64(descriptorLimit-min(descriptorLimit/2, 1024+descriptorLimit/8))))
}

// listPrivateNetworks returns the loopback and private ranges (RFC 1918, RFC 4193).
func listPrivateNetworks() (networks []netip.Prefix) {
	for _, text := range []string{"127.0.0.0/8", "10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "::1/128", "fc00::/7"} {
		networks = append(networks, netip.MustParsePrefix(text))
	}
	return networks
}

// buildRefusal returns how service turns away a connection past the limits.
// Write errors are ignored: the connection is closed next in any case.
func buildRefusal(service network.Service, tlsConfig *tls.Config) admission.RefuseFunc {
	return func(connection net.Conn, reason string) {
		if service.HasImplicitTLS() {
			connection = tls.Server(connection, tlsConfig)
		}
		switch service {
		case network.SMTP, network.Submission, network.SubmissionSTARTTLS:
			fmt.Fprintf(connection, "421 4.7.0 %s\r\n", reason)
		case network.IMAP:
			fmt.Fprintf(connection, "* BYE [UNAVAILABLE] %s\r\n", reason)
		case network.HTTPS:
			// A client takes a response that precedes its request for an error.
			if _, err := http.ReadRequest(bufio.NewReader(io.LimitReader(connection, maxRefusedHeaderBytes))); err == nil {
				fmt.Fprint(connection, "HTTP/1.1 429 Too Many Requests\r\nConnection: close\r\nContent-Type: application/json\r\n\r\n")
				_ = json.NewEncoder(connection).Encode(httpd.NewBusyRefusal(reason))
			}
		}
		connection.Close()
	}
}
