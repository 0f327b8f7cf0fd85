package imapd

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapserver"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

const (
	inboxName          = "INBOX"
	hierarchyDelimiter = '/'
)

// session is one connection. The library calls its methods one at a time,
// but Idle and reportWhileIdle run on other goroutines.
type session struct {
	*Dependencies
	ctx           context.Context
	remoteAddress string
	stopCloser    func() bool
	owner         address.Address

	connection *bufferedConnection
	changes    changeTracker

	mutex    sync.Mutex // guards selected and its fields
	selected *selection
}

func newRefusal(code imap.ResponseCode, text string) error {
	return &imap.Error{Type: imap.StatusResponseTypeNo, Code: code, Text: text}
}

func newInboxOnlyRefusal() error {
	return newRefusal(imap.ResponseCodeCannot, "INBOX is the only mailbox")
}

func checkMailboxName(name string) error {
	if !strings.EqualFold(name, inboxName) {
		return newRefusal(imap.ResponseCodeNonExistent, "INBOX is the only mailbox")
	}
	return nil
}

// translateError turns an error of the services into a reply.
func (s *session) translateError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, account.ErrDenied):
		return newRefusal(imap.ResponseCodeAuthenticationFailed, err.Error())
	case errors.Is(err, account.ErrLimited):
		return newRefusal(imap.ResponseCodeLimit, err.Error())
	case errors.Is(err, mailbox.ErrNotFound):
		return newRefusal(imap.ResponseCodeNonExistent, "the account was deleted")
	}
	if s.ctx.Err() == nil {
		s.Logger.Error("IMAP command failed", "error", err)
	}
	return newRefusal(imap.ResponseCodeUnavailable, "temporary failure, try again later")
}

// view reads on another goroutine, because Pebble's call depth would double the
// stack that the connection keeps while it is idle.
func (s *session) view(function func(store.Reader) error) error {
	result := make(chan error, 1)
	go func() {
		defer func() {
			if value := recover(); value != nil {
				result <- fmt.Errorf("panic: %v\n%s", value, debug.Stack())
			}
		}()
		result <- s.Dependencies.Store.View(s.ctx, function)
	}()
	return s.translateError(<-result)
}

func (s *session) update(function func(*store.Tx) error) error {
	return s.translateError(s.Dependencies.Store.Update(s.ctx, function))
}

func (s *session) Close() error {
	s.stopCloser()
	return s.Unselect()
}

func (s *session) Login(username, password string) error {
	owner, err := address.Parse(username)
	if err != nil {
		return newRefusal(imap.ResponseCodeAuthenticationFailed, "the user name is not a valid mail address")
	}
	if _, err := s.Accounts.Login(account.WithRemoteAddress(s.ctx, s.remoteAddress), owner, password); err != nil {
		return s.translateError(err)
	}
	s.owner = owner
	return nil
}

func (s *session) Create(string, *imap.CreateOptions) error         { return newInboxOnlyRefusal() }
func (s *session) Delete(string) error                              { return newInboxOnlyRefusal() }
func (s *session) Rename(string, string, *imap.RenameOptions) error { return newInboxOnlyRefusal() }
func (s *session) Copy(imap.NumSet, string) (*imap.CopyData, error) {
	return nil, newInboxOnlyRefusal()
}
func (s *session) Subscribe(name string) error { return checkMailboxName(name) }
func (s *session) Unsubscribe(string) error    { return newInboxOnlyRefusal() }

func (s *session) List(writer *imapserver.ListWriter, reference string, patterns []string, _ *imap.ListOptions) error {
	if len(patterns) == 0 { // a request for the delimiter (RFC 3501, section 6.3.8)
		return writer.WriteList(&imap.ListData{Attrs: []imap.MailboxAttr{imap.MailboxAttrNoSelect}, Delim: hierarchyDelimiter})
	}
	if !slices.ContainsFunc(patterns, func(pattern string) bool { return matchInbox(reference + pattern) }) {
		return nil
	}
	return writer.WriteList(&imap.ListData{Attrs: []imap.MailboxAttr{imap.MailboxAttrNoInferiors}, Delim: hierarchyDelimiter, Mailbox: inboxName})
}

// matchInbox collapses runs of wildcards first, because the library's matcher
// backtracks on each of them.
func matchInbox(pattern string) bool {
	collapsed := slices.CompactFunc([]byte(strings.ReplaceAll(strings.ToUpper(pattern), "%", "*")), func(first, second byte) bool {
		return first == '*' && second == '*'
	})
	return imapserver.MatchList(inboxName, hierarchyDelimiter, "", string(collapsed))
}

func (s *session) Status(name string, options *imap.StatusOptions) (*imap.StatusData, error) {
	if err := checkMailboxName(name); err != nil {
		return nil, err
	}
	var status mailbox.Status
	var unseenCount, deletedCount uint32
	var deletedBytes int64
	err := s.view(func(reader store.Reader) (err error) {
		status, err = s.Mailboxes.GetStatus(reader, s.owner)
		if err != nil || !options.NumUnseen && !options.NumDeleted && !options.DeletedStorage {
			return err
		}
		return s.Mailboxes.Scan(reader, s.owner, 0, func(message mailbox.Message) (bool, error) {
			if message.Flags&mailbox.FlagSeen == 0 {
				unseenCount++
			}
			if message.Flags&mailbox.FlagDeleted != 0 {
				deletedCount++
				deletedBytes += message.Size
			}
			return true, nil
		})
	})
	return &imap.StatusData{
		Mailbox: inboxName, UIDValidity: status.UIDValidity, UIDNext: imap.UID(status.NextUID),
		NumMessages: new(uint32(status.MessageCount)), NumRecent: new(uint32), NumUnseen: &unseenCount,
		NumDeleted: &deletedCount, DeletedStorage: &deletedBytes,
		Size: new(status.ChatBytes + status.UpdateBytes), AppendLimit: new(s.AppendLimit()),
	}, err
}

// AppendLimit implements imapserver.SessionAppendLimit.
func (s *session) AppendLimit() uint32 { return uint32(min(s.MaxMessageBytes, math.MaxUint32)) }

// Append delivers a message to the session's own mailbox. The same bytes are
// stored once, so a device can repeat a copy whose reply it lost. Flags and
// dates in the command are ignored.
func (s *session) Append(name string, literal imap.LiteralReader, _ *imap.AppendOptions) (*imap.AppendData, error) {
	if err := checkMailboxName(name); err != nil {
		return nil, err
	}
	raw, err := io.ReadAll(literal)
	if err != nil {
		return nil, err
	}
	if int64(len(raw)) != literal.Size() {
		return nil, io.ErrUnexpectedEOF
	}
	if s.CheckMessage != nil {
		if err := s.CheckMessage(raw); err != nil {
			return nil, newRefusal(imap.ResponseCodeCannot, err.Error())
		}
	}
	digest := sha256.Sum256(raw)
	var results []envelope.Result
	err = s.update(func(tx *store.Tx) (err error) {
		results, err = s.Mailboxes.Deliver(tx, envelope.Envelope{
			From: s.owner, Recipients: []address.Address{s.owner}, Data: raw,
			SourceDomain: s.owner.Domain(), DeduplicationKey: append([]byte(s.owner), digest[:]...),
		})
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case results[0].Status == envelope.Deferred:
		return nil, newRefusal(imap.ResponseCodeOverQuota, results[0].Reason)
	case results[0].Status == envelope.Refused:
		return nil, newRefusal(imap.ResponseCodeCannot, results[0].Reason)
	}
	return nil, nil
}
