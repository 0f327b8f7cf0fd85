package federation

import (
	"context"
	"time"

	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/pool"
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

// deliver runs one SMTP transaction per message. Without messages it checks the connection.
func (s *smtpTransport) deliver(ctx context.Context, request *outgoing) error {
	if len(request.Messages) == 0 {
		_, err := s.useConnection(ctx, request, func(connection *smtpConnection) error {
			request.isForeign = !connection.isVostok
			_, err := connection.runCommand("RSET", 250)
			return err
		})
		return err
	}
	// The greeting decides the form of an update.
	if _, err := s.useConnection(ctx, request, func(connection *smtpConnection) error {
		request.isForeign = !connection.isVostok
		return nil
	}); err != nil {
		return err
	}
	return s.messages.sendSigned(ctx, request, !request.isForeign, func(message signedMessage) (results []envelope.Result, _ error) {
		wasConnected, err := s.useConnection(ctx, request, func(connection *smtpConnection) (err error) {
			results, err = sendToEachRecipient(connection, message)
			return err
		})
		if err != nil && wasConnected && ctx.Err() == nil {
			// The message may be the cause. It is deferred, so that it does not stay first in the queue.
			return repeatResult(len(message.recipients), 451, "4.4.2 "+dsn.SanitizeText(err.Error())), err
		}
		return results, err
	})
}

// useConnection calls use with an idle connection. That may have timed out, so after an
// error it calls use with a new one. wasConnected is false if it could not open one.
func (s *smtpTransport) useConnection(ctx context.Context, request *outgoing, use func(*smtpConnection) error) (wasConnected bool, err error) {
	connection, isReused := s.idle.Take(request.Domain)
	for ; ; isReused = false {
		if !isReused {
			if connection, err = dialSMTP(ctx, s.network, s.localDomain, request.Domain); err != nil {
				return false, err
			}
		}
		stop := context.AfterFunc(ctx, connection.close)
		connection.setMemory(request.Memory)
		err = use(connection)
		if connection.setMemory(nil); stop() && err == nil {
			s.idle.Put(request.Domain, connection)
			return true, nil
		}
		if connection.close(); err == nil || !isReused {
			return true, err
		} else if ctx.Err() != nil {
			return true, ctx.Err()
		}
	}
}

// sendToEachRecipient gives each recipient their own result. The reply to the data covers
// all of them, so one full mailbox defers the others, and a Vostok relay, which accepts
// every RCPT, hides a refusal. A transaction for each settles both.
func sendToEachRecipient(connection *smtpConnection, message signedMessage) (results []envelope.Result, err error) {
	if connection.isVostok {
		results = repeatResult(len(message.recipients), codeInsufficientStorage, "")
	} else if results, err = connection.sendMessage(message); err != nil || len(results) == 1 {
		return results, err
	}
	for index, result := range results {
		if result.Code != codeInsufficientStorage {
			continue
		}
		single := message
		single.recipients = message.recipients[index : index+1]
		singleResults, err := connection.sendMessage(single)
		if err != nil {
			return nil, err
		}
		results[index] = singleResults[0]
	}
	return results, nil
}
