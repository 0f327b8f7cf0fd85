package federation

import (
	"context"
	"time"

	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/pool"
	"example.org/vostok/internal/relay/queue"
)

const (
	// smtpIdleTimeout is below the 5 minutes that servers allow (RFC 5321
	// section 4.5.3.2.7).
	smtpIdleTimeout = 2 * time.Minute
	// codeInsufficientStorage reports a full mailbox or too many recipients.
	codeInsufficientStorage = 452
)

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

// connect adds a new connection to the pool, and returns the kind of its server.
func (s *smtpTransport) connect(ctx context.Context, domain string) (protocol, error) {
	connection, err := dialSMTP(ctx, s.network, s.localDomain, domain)
	if err != nil {
		return protocolUnknown, err
	}
	s.idle.Put(domain, connection)
	if connection.isVostok {
		return protocolVostokSMTP, nil
	}
	return protocolSMTP, nil
}

// deliver runs one SMTP transaction per message.
func (s *smtpTransport) deliver(ctx context.Context, domain string, messages []queue.Message) (results [][]envelope.Result, err error) {
	release, err := s.messages.reserveMemory(ctx, messages)
	if err != nil {
		return nil, err
	}
	defer release()
	for len(results) < len(messages) {
		message, err := s.messages.buildSignedMessage(ctx, messages[len(results)])
		if err != nil {
			return results, err
		}
		connection, isReused := s.idle.Take(domain)
		if !isReused {
			if connection, err = dialSMTP(ctx, s.network, s.localDomain, domain); err != nil {
				return results, err
			}
		}
		messageResults, err := sendToEachRecipient(ctx, connection, message)
		if err == nil {
			s.idle.Put(domain, connection)
			results = append(results, messageResults)
			continue
		}
		connection.close()
		if ctx.Err() != nil {
			return results, ctx.Err()
		}
		// A used connection may have timed out, so the message gets a new one.
		// If that fails too, the message may be the cause. It is deferred, so
		// that it does not stay first in the queue.
		if !isReused {
			return append(results, repeatResult(message, 451, "4.4.2 "+dsn.SanitizeText(err.Error()))), err
		}
	}
	return results, nil
}

func sendToEachRecipient(ctx context.Context, connection *smtpConnection, message envelope.Envelope) ([]envelope.Result, error) {
	results, err := connection.sendMessage(ctx, message)
	if err != nil || len(results) == 1 {
		return results, err
	}
	// The reply to the data covers all recipients, so one full mailbox defers
	// them all. A transaction for each gives each its own result.
	for index, result := range results {
		if result.Code != codeInsufficientStorage {
			continue
		}
		single, err := connection.sendMessage(ctx, message.SelectRecipients(index))
		if err != nil {
			return nil, err
		}
		results[index] = single[0]
	}
	return results, nil
}
