package federation

import (
	"context"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/pool"
	"example.org/vostok/internal/relay/queue"
)

// smtpIdleTimeout is below the 5 minutes that servers allow (RFC 5321 section 4.5.3.2.7).
const smtpIdleTimeout = 2 * time.Minute

// smtpTransport delivers with STARTTLS and pipelining, on reused connections.
type smtpTransport struct {
	localDomain string
	network     *network.Network
	messages    *messageBuilder
	idle        *pool.Pool[*smtpConnection]
}

func newSMTPTransport(localDomain string, relays *network.Network, messages *messageBuilder) *smtpTransport {
	return &smtpTransport{localDomain, relays, messages, pool.New(smtpIdleTimeout, func(c *smtpConnection) { go c.quit() })}
}

// dial connects to a mail host of request's domain other than excludedHost, which may be empty.
func (s *smtpTransport) dial(ctx context.Context, request *outgoing, excludedHost string) (*smtpConnection, error) {
	timeout := greetingTimeout
	if request.Previous != (queue.Ticket{}) { // Only a Vostok relay stores marks.
		timeout = vostokGreetingTimeout
	}
	return dialSMTP(ctx, s.network.WithoutHost(excludedHost), s.localDomain, request.Domain, timeout)
}

// connect adds a new connection to the pool, and returns the kind of its server.
func (s *smtpTransport) connect(ctx context.Context, request *outgoing) (protocol, error) {
	connection, err := s.dial(ctx, request, "")
	if err != nil {
		return protocolUnknown, err
	}
	s.idle.Put(request.Domain, connection)
	if connection.isVostok {
		return protocolVostokSMTP, nil
	}
	return protocolSMTP, nil
}

// deliver runs one SMTP transaction per message. Without messages it checks the connection.
func (s *smtpTransport) deliver(ctx context.Context, request *outgoing) error {
	if len(request.Messages) == 0 {
		_, err := s.useConnection(ctx, request, "", func(connection *smtpConnection) error {
			request.isForeign = !connection.isVostok
			_, err := connection.runCommand("RSET", 250)
			return err
		})
		return err
	}
	// The greeting decides the form of an update.
	if _, err := s.useConnection(ctx, request, "", func(connection *smtpConnection) error {
		request.isForeign = !connection.isVostok
		return nil
	}); err != nil {
		return err
	}
	return s.messages.sendSigned(ctx, request, !request.isForeign, func(message signedMessage) ([]envelope.Result, error) {
		return s.sendMessage(ctx, request, message)
	})
}

// sendMessage returns a result for each recipient, or none with an error that is not about message.
func (s *smtpTransport) sendMessage(ctx context.Context, request *outgoing, message signedMessage) ([]envelope.Result, error) {
	delivery := newSMTPDelivery(message)
	host, err := s.completeDelivery(ctx, request, delivery, "")
	remainingIndexes := delivery.listIndexes(0)
	if err != nil && len(remainingIndexes) == len(delivery.results) && (host == "" || ctx.Err() != nil) {
		return nil, err
	}
	if err != nil {
		// The message may be the cause. It is deferred, so that it does not stay first in the queue.
		for _, index := range remainingIndexes {
			delivery.results[index] = envelope.NewResult(codeLocalError, "4.4.2 "+dsn.SanitizeText(err.Error()))
		}
		return delivery.results, err
	}
	results := slices.Clone(delivery.results)
	if request.isForeign && delivery.clearResults(codeLocalError) {
		// RFC 5321 section 5.1. If no other host takes the message, the deferral stands.
		_, _ = s.completeDelivery(ctx, request, delivery, host)
		for index, result := range delivery.results {
			if result.Status == envelope.Delivered {
				results[index] = result
			}
		}
	}
	return results, nil
}

// completeDelivery opens connections for as long as each yields a further result. host is that
// of the last one, or empty if it could open none.
func (s *smtpTransport) completeDelivery(ctx context.Context, request *outgoing, delivery *smtpDelivery, excludedHost string) (host string, err error) {
	for {
		remainingCount := len(delivery.listIndexes(0))
		host, err = s.useConnection(ctx, request, excludedHost, delivery.sendRemaining)
		switch count := len(delivery.listIndexes(0)); {
		case count == 0:
			return host, nil
		case count >= remainingCount || ctx.Err() != nil:
			return host, err
		}
	}
}

// useConnection calls use with an idle connection to a host other than excludedHost. That may have
// timed out, so after an error it calls use with a new one. host is empty if it could not open one.
func (s *smtpTransport) useConnection(ctx context.Context, request *outgoing, excludedHost string, use func(*smtpConnection) error) (host string, err error) {
	poolKey := strings.TrimSpace(request.Domain + " " + excludedHost)
	connection, isReused := s.idle.Take(poolKey)
	for ; ; isReused = false {
		if !isReused {
			if connection, err = s.dial(ctx, request, excludedHost); err != nil {
				return "", err
			}
		}
		stop := context.AfterFunc(ctx, connection.close)
		connection.setMemory(request.Memory)
		err = use(connection)
		if connection.setMemory(nil); stop() && err == nil {
			s.idle.Put(poolKey, connection)
			return connection.host, nil
		}
		if connection.close(); err == nil || !isReused {
			return connection.host, err
		} else if ctx.Err() != nil {
			return connection.host, ctx.Err()
		}
	}
}
