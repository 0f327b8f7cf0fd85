// Package federation carries queued mail to other relays.
//
// SMTP implements queue.Transport with STARTTLS, DKIM, pipelining and reused
// connections.
package federation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/vostok/internal/dsn"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/queue"
)

const (
	// idleTimeout is how long an unused connection stays open. It is below
	// the 5 minutes that servers allow (RFC 5321 section 4.5.3.2.7).
	idleTimeout = 2 * time.Minute
	// Messages above largeMessageBytes share largeMessageBudget bytes of
	// memory. Smaller ones never wait, so slow destinations cannot block chat.
	largeMessageBytes  = 256 << 10
	largeMessageBudget = 256 << 20
	// codeInsufficientStorage reports a full mailbox or too many recipients.
	codeInsufficientStorage = 452
)

// SMTPOptions are the dependencies of an SMTP transport. All are required.
type SMTPOptions struct {
	// Domain is this relay's domain, announced in EHLO.
	Domain  string
	Network *network.Network
	Signer  *mailauth.Signer
}

// SMTP delivers mail over SMTP. It is safe for concurrent use, and opens at
// most as many connections to a domain as it has concurrent calls for it.
type SMTP struct {
	options       SMTPOptions
	signatures    *signatureCache
	largeMessages *semaphore.Weighted

	mutex  sync.Mutex
	idle   map[string][]*smtpConnection
	closed bool
}

// NewSMTP returns a transport without open connections.
func NewSMTP(options SMTPOptions) *SMTP {
	return &SMTP{
		options:       options,
		signatures:    &signatureCache{sign: options.Signer.Sign},
		largeMessages: semaphore.NewWeighted(largeMessageBudget),
		idle:          map[string][]*smtpConnection{},
	}
}

// Deliver implements queue.Transport with one SMTP transaction per message.
func (s *SMTP) Deliver(ctx context.Context, domain string, messages []queue.Message) ([][]envelope.Result, error) {
	connection := s.takeIdleConnection(domain)
	var results [][]envelope.Result
	for len(results) < len(messages) {
		isNew := connection == nil
		if isNew {
			var err error
			connection, err = dialSMTP(ctx, s.options.Network, s.options.Domain, domain)
			if errors.Is(err, network.ErrUnknownDomain) {
				for _, message := range messages[len(results):] {
					results = append(results, repeatResult(message, 550, "5.1.2 domain does not exist or accepts no mail"))
				}
				return results, nil
			}
			if err != nil {
				return results, err
			}
		}
		message := messages[len(results)]
		messageResults, err := s.deliverMessage(ctx, connection, message)
		if err == nil {
			results = append(results, messageResults)
			continue
		}
		connection.close()
		connection = nil
		if ctx.Err() != nil {
			return results, ctx.Err()
		}
		// A used connection may have timed out, so the message gets a new one.
		// If that fails too, the message may be the cause. It is deferred, so
		// that it does not stay first in the queue.
		if isNew {
			return append(results, repeatResult(message, 451, "4.4.2 "+dsn.SanitizeText(err.Error()))), err
		}
	}
	if connection != nil {
		s.putIdleConnection(domain, connection)
	}
	return results, nil
}

func (s *SMTP) deliverMessage(ctx context.Context, connection *smtpConnection, message queue.Message) ([]envelope.Result, error) {
	if message.Size > largeMessageBytes {
		weight := int64(min(message.Size, largeMessageBudget))
		if err := s.largeMessages.Acquire(ctx, weight); err != nil {
			return nil, err
		}
		defer s.largeMessages.Release(weight)
	}
	data, err := message.LoadData(ctx)
	if err != nil {
		return nil, fmt.Errorf("load queued message: %w", err)
	}
	signature, err := s.signatures.getSignature(message.DataID, data)
	if err != nil {
		// Signing fails only for a malformed message, which no retry repairs.
		return repeatResult(message, 554, "5.6.0 "+err.Error()), nil
	}
	results, err := connection.sendMessage(ctx, message.From, message.Recipients, signature, data)
	if err != nil || len(results) == 1 {
		return results, err
	}
	// The reply to the data covers all recipients, so one full mailbox defers
	// them all. A transaction for each gives each its own result.
	for index, result := range results {
		if result.Code != codeInsufficientStorage {
			continue
		}
		single, err := connection.sendMessage(ctx, message.From, message.Recipients[index:index+1], signature, data)
		if err != nil {
			return nil, err
		}
		results[index] = single[0]
	}
	return results, nil
}

// repeatResult returns one result for all recipients of message.
func repeatResult(message queue.Message, code int, reason string) []envelope.Result {
	return slices.Repeat([]envelope.Result{envelope.NewResult(code, reason)}, len(message.Recipients))
}

func (s *SMTP) takeIdleConnection(domain string) *smtpConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connections := s.idle[domain]
	if len(connections) == 0 {
		return nil
	}
	connection := connections[len(connections)-1]
	connection.idleTimer.Stop()
	s.removeIdleConnection(domain, connection)
	return connection
}

func (s *SMTP) putIdleConnection(domain string, connection *smtpConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		connection.close()
		return
	}
	s.idle[domain] = append(s.idle[domain], connection)
	connection.idleTimer = time.AfterFunc(idleTimeout, func() {
		s.mutex.Lock()
		wasIdle := s.removeIdleConnection(domain, connection)
		s.mutex.Unlock()
		if wasIdle {
			connection.quit()
		}
	})
}

// removeIdleConnection reports whether connection was in the pool. The caller
// holds s.mutex.
func (s *SMTP) removeIdleConnection(domain string, connection *smtpConnection) bool {
	index := slices.Index(s.idle[domain], connection)
	if index < 0 {
		return false
	}
	if s.idle[domain] = slices.Delete(s.idle[domain], index, index+1); len(s.idle[domain]) == 0 {
		delete(s.idle, domain)
	}
	return true
}

// Close closes the idle connections, and each busy one when its call returns.
func (s *SMTP) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closed = true
	for _, connections := range s.idle {
		for _, connection := range connections {
			connection.idleTimer.Stop()
			connection.close()
		}
	}
	clear(s.idle)
}
