// Package fetch reads a mailbox over IMAP (RFC 9051).
//
// Start at Dial. A Session yields messages in batches, so that the caller can
// store many with one fsync, and waits for new ones with IDLE (RFC 2177). It
// keeps no position: the caller stores the cursor together with the messages.
package fetch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapclient"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/network"
)

const (
	// MaxMessageSize is above the 50 MiB that stock relays accept.
	MaxMessageSize = 64 << 20

	// A batch ends at whichever of these limits it reaches first.
	maxBatchMessages = 512
	maxBatchSize     = 4 << 20

	// digestPrefixSize covers the Message-ID or the DKIM signature of a message.
	digestPrefixSize = 1024

	// appendPieceSize is how much of an upload must pass per responseTimeout.
	appendPieceSize = 64 << 10

	// The timeouts are in real time. responseTimeout is the longest silence of
	// a server that owes a response.
	connectTimeout  = 20 * time.Second
	responseTimeout = 30 * time.Second
	// idleRefreshInterval ends an IDLE before servers and middleboxes do.
	idleRefreshInterval = 10 * time.Minute
)

var (
	// ErrLoginRefused means that the server rejected the credentials.
	ErrLoginRefused = errors.New("login refused")
	// ErrMessageRefused means that the server will never accept the message.
	ErrMessageRefused = errors.New("message refused")

	errTruncatedBody = errors.New("message is truncated")
)

// Message is one message of the mailbox.
type Message struct {
	UID uint32
	// Raw is nil if the message is larger than MaxMessageSize.
	Raw []byte
	// ArrivedAt is when the mailbox got the message, by the relay's clock.
	ArrivedAt time.Time
}

// ComputeDigest identifies a message by its first bytes. The result is empty if
// Raw is nil.
func (m Message) ComputeDigest() string {
	if m.Raw == nil {
		return ""
	}
	digest := sha256.Sum256(m.Raw[:min(len(m.Raw), digestPrefixSize)])
	return hex.EncodeToString(digest[:16])
}

// Session is a connection with the INBOX selected. Its methods must not be
// called concurrently. After an error, only Close is valid.
type Session struct {
	client      *imapclient.Client
	connection  *watchedConnection
	uidValidity uint32
	// uidNext is 0 if the server did not report it.
	uidNext uint32
	// newMail holds a value if the server announced mail since the last Fetch
	// began.
	newMail chan struct{}
}

// Dial logs in as owner and selects the INBOX.
func Dial(ctx context.Context, relays *network.Network, owner address.Address, password string) (*Session, error) {
	dialContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := relays.DialTLS(dialContext, owner.Domain(), network.IMAP)
	if err != nil {
		return nil, err
	}
	return newSession(ctx, connection, owner, password)
}

func newSession(ctx context.Context, connection net.Conn, owner address.Address, password string) (*Session, error) {
	s := &Session{connection: newWatchedConnection(connection), newMail: make(chan struct{}, 1)}
	s.client = imapclient.New(s.connection, &imapclient.Options{
		UnilateralDataHandler: &imapclient.UnilateralDataHandler{Mailbox: s.handleMailboxData},
	})
	err := s.runExchange(ctx, func() error {
		if err := s.client.Login(owner.String(), password).Wait(); err != nil {
			var response *imap.Error
			if errors.As(err, &response) && response.Code == imap.ResponseCodeAuthenticationFailed {
				return fmt.Errorf("%w: %w", ErrLoginRefused, err)
			}
			return fmt.Errorf("IMAP login: %w", err)
		}
		selected, err := s.client.Select("INBOX", nil).Wait()
		if err != nil {
			return fmt.Errorf("IMAP select: %w", err)
		}
		s.uidValidity, s.uidNext = selected.UIDValidity, uint32(selected.UIDNext)
		return nil
	})
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Session) handleMailboxData(data *imapclient.UnilateralDataMailbox) {
	if data.NumMessages != nil {
		select {
		case s.newMail <- struct{}{}:
		default:
		}
	}
}

// UIDValidity identifies the UID sequence of the mailbox. UIDs that were seen
// under another value mean nothing in this session.
func (s *Session) UIDValidity() uint32 { return s.uidValidity }

// CheckCursor reports whether the mailbox continues the history in which the
// message with the given UID had the given digest. It does not if UIDVALIDITY has
// changed, or if the server has come back with an old disk and assigns that UID
// again. An empty digest matches any message.
func (s *Session) CheckCursor(ctx context.Context, uidValidity, uid uint32, digest string) (isValid bool, err error) {
	if uidValidity != s.uidValidity || (s.uidNext != 0 && uid >= s.uidNext) {
		return false, nil
	}
	if digest == "" {
		return true, nil
	}
	section := &imap.FetchItemBodySection{Peek: true, Partial: &imap.SectionPartial{Size: digestPrefixSize}}
	err = s.runExchange(ctx, func() error {
		command := s.client.Fetch(imap.UIDSetNum(imap.UID(uid)), &imap.FetchOptions{UID: true, BodySection: []*imap.FetchItemBodySection{section}})
		// The message is missing if it was acknowledged and deleted. One that has
		// taken its UID cannot have been.
		isValid = true
		return s.consumeBatches(command, uid-1, func(batch []Message) error {
			isValid = batch[0].ComputeDigest() == digest
			return nil
		})
	})
	return isValid, err
}

// Close drops the connection.
func (s *Session) Close() {
	s.connection.disarm()
	_ = s.client.Close() // Nothing is buffered that could be lost.
}

// runExchange calls exchange, and closes the connection under it if ctx ends or
// the server stays silent for responseTimeout.
func (s *Session) runExchange(ctx context.Context, exchange func() error) error {
	stop := context.AfterFunc(ctx, func() { s.connection.Close() })
	defer stop()
	s.connection.arm()
	defer s.connection.disarm()
	err := exchange()
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case s.connection.timedOut.Load():
		return fmt.Errorf("IMAP server sent nothing for %v: %w", responseTimeout, err)
	}
	return err
}

// Fetch passes every message with a UID above afterUID to consume, in batches
// and in ascending order of UID. It stops at the first error of consume.
func (s *Session) Fetch(ctx context.Context, afterUID uint32, consume func([]Message) error) error {
	select {
	case <-s.newMail:
	default:
	}
	if afterUID == math.MaxUint32 {
		return nil
	}
	// With "*" as the upper bound, the server would send its last message
	// again whenever there is no new one (RFC 9051, section 6.4.9).
	uids := imap.UIDSet{{Start: imap.UID(afterUID + 1), Stop: math.MaxUint32}}
	options := &imap.FetchOptions{UID: true, InternalDate: true, BodySection: []*imap.FetchItemBodySection{{Peek: true}}}
	return s.runExchange(ctx, func() error {
		command := s.client.Fetch(uids, options)
		return s.consumeBatches(command, afterUID, consume)
	})
}

func (s *Session) consumeBatches(command *imapclient.FetchCommand, afterUID uint32, consume func([]Message) error) (err error) {
	defer func() {
		if err == nil {
			return
		}
		s.connection.Close()
		// The library's reader blocks until the command is drained. A failed read
		// of a body has released it already, and draining would race with it.
		if !errors.Is(err, errTruncatedBody) {
			_ = command.Close()
		}
	}()
	for {
		batch, isLast, err := readBatch(command)
		if err != nil {
			return fmt.Errorf("IMAP fetch: %w", err)
		}
		if len(batch) > 0 {
			if batch[0].UID <= afterUID {
				return fmt.Errorf("IMAP fetch: server sent UID %d after UID %d", batch[0].UID, afterUID)
			}
			afterUID = batch[len(batch)-1].UID
			s.connection.disarm()
			if err := consume(batch); err != nil {
				return err
			}
			s.connection.arm()
		}
		if isLast {
			return nil
		}
	}
}

// readBatch returns the next messages of command, sorted by UID.
func readBatch(command *imapclient.FetchCommand) (batch []Message, isLast bool, err error) {
	for size := 0; len(batch) < maxBatchMessages && size < maxBatchSize; {
		data := command.Next()
		if data == nil {
			isLast, err = true, command.Close()
			break
		}
		message, hasBody, err := readMessage(data)
		if err != nil {
			return nil, false, err
		}
		if hasBody {
			batch = append(batch, message)
			size += len(message.Raw)
		}
	}
	slices.SortFunc(batch, func(first, second Message) int { return cmp.Compare(first.UID, second.UID) })
	return batch, isLast, err
}

// readMessage reads one FETCH response. It has no body if it only reports
// flags, or if another session has expunged the message.
func readMessage(data *imapclient.FetchMessageData) (message Message, hasBody bool, err error) {
	for item := data.Next(); item != nil; item = data.Next() {
		switch item := item.(type) {
		case imapclient.FetchItemDataUID:
			message.UID = uint32(item.UID)
		case imapclient.FetchItemDataInternalDate:
			message.ArrivedAt = item.Time.UTC()
		case imapclient.FetchItemDataBodySection:
			if item.Literal == nil {
				continue
			}
			hasBody = true
			if item.Literal.Size() > MaxMessageSize {
				continue
			}
			message.Raw = make([]byte, item.Literal.Size())
			if _, err := io.ReadFull(item.Literal, message.Raw); err != nil {
				return message, false, fmt.Errorf("%w: %w", errTruncatedBody, err)
			}
		}
	}
	return message, hasBody, nil
}

// WaitForMail returns when the mailbox may hold mail that the last Fetch did not
// yield. It sends nothing while it waits.
func (s *Session) WaitForMail(ctx context.Context) error {
	if len(s.newMail) > 0 {
		return nil
	}
	return s.runExchange(ctx, func() error {
		idle, err := s.client.Idle()
		if err != nil {
			return fmt.Errorf("IMAP idle: %w", err)
		}
		s.connection.disarm()
		select {
		case <-s.newMail:
		case <-s.client.Closed():
		case <-time.After(idleRefreshInterval):
		}
		s.connection.arm()
		// The next command need not wait for the server to confirm the end of
		// the IDLE, and fails if the connection has.
		if err := idle.Close(); err != nil {
			return fmt.Errorf("IMAP idle: %w", err)
		}
		return nil
	})
}

// Append adds a message to the INBOX. After ErrMessageRefused the session is
// still usable.
func (s *Session) Append(ctx context.Context, raw []byte) error {
	return s.runExchange(ctx, func() error {
		command := s.client.Append("INBOX", int64(len(raw)), nil)
		var writeErr error
		for piece := range slices.Chunk(raw, appendPieceSize) {
			s.connection.arm()
			if _, writeErr = command.Write(piece); writeErr != nil {
				break
			}
		}
		closeErr := command.Close()
		_, err := command.Wait()
		if response, ok := errors.AsType[*imap.Error](err); ok && response.Code == imap.ResponseCodeTooBig {
			return fmt.Errorf("%w: %w", ErrMessageRefused, err)
		}
		return cmp.Or(err, writeErr, closeErr)
	})
}

// watchedConnection closes itself if it is armed and receives nothing for
// responseTimeout. A read deadline cannot do this, because the IMAP library
// clears it between responses.
type watchedConnection struct {
	net.Conn
	timer    *time.Timer
	armed    atomic.Bool
	timedOut atomic.Bool
}

func newWatchedConnection(connection net.Conn) *watchedConnection {
	c := &watchedConnection{Conn: connection}
	c.timer = time.AfterFunc(responseTimeout, func() {
		if c.armed.Load() {
			c.timedOut.Store(true)
			connection.Close()
		}
	})
	return c
}

func (c *watchedConnection) arm() {
	c.timer.Reset(responseTimeout)
	c.armed.Store(true)
}

func (c *watchedConnection) disarm() {
	c.armed.Store(false)
	c.timer.Stop()
}

func (c *watchedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.armed.Load() {
		c.timer.Reset(responseTimeout)
	}
	return count, err
}
