package importer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/maildir"
	"example.org/vostok/internal/relay/push"
	"example.org/vostok/internal/relay/store"
)

// A transaction ends at either limit.
const (
	maxBatchMessages = 256
	maxBatchBytes    = 512 << 10
)

// mailboxImport is the work on one directory. Its methods return the errors of the
// store, and record those of the source.
type mailboxImport struct {
	*Options
	ctx             context.Context
	name, directory string
	lastRun         time.Time
	summary         Summary

	owner  address.Address
	cursor cursor
	// files has the UID on this relay of each file that was imported.
	files map[fileID]uint32
	// The next transaction runs steps, stores batch, and runs finalStep unless that is nil.
	steps      []func(*store.Tx) error
	batch      []mailbox.Imported
	batchFiles []fileID
	batchBytes int
	finalStep  func(*store.Tx) error
}

func newMailboxImport(ctx context.Context, options *Options, name string, lastRun time.Time) *mailboxImport {
	return &mailboxImport{Options: options, ctx: ctx, name: name, directory: filepath.Join(options.Directory, name), lastRun: lastRun, files: map[fileID]uint32{}}
}

// isUnused reports whether the relay has not run since the mailbox's first import.
func (m *mailboxImport) isUnused() bool { return m.cursor.lastRun.Equal(m.lastRun) }

func (m *mailboxImport) recordProblem(format string, arguments ...any) {
	if m.summary.ProblemCount++; len(m.summary.Problems) < maxReportedProblems {
		m.summary.Problems = append(m.summary.Problems, Problem{m.name, fmt.Sprintf(format, arguments...)})
	}
}

func (m *mailboxImport) run() error {
	owner, err := address.Parse(m.name)
	if err != nil || owner.Domain() != m.Accounts.Domain() {
		m.recordProblem("the name is not an address at %s", m.Accounts.Domain())
		return nil //nolint:nilerr // The summary has it.
	}
	if m.owner = owner; owner.String() != m.name || account.IsReserved(owner.Local()) {
		m.recordProblem("the address is reserved, or not in lower case")
		return nil
	}
	var holder account.Account
	var exists, isImported bool
	err = m.Store.View(m.ctx, func(reader store.Reader) (err error) {
		if holder, exists, err = m.Accounts.Get(reader, owner); err == nil && exists {
			m.cursor, isImported, err = loadCursor(reader, owner)
			err = errors.Join(err, m.loadFiles(reader))
		}
		return err
	})
	switch {
	case err != nil || holder.State == account.Deleted:
		return err
	case exists && !isImported:
		m.recordProblem("somebody has signed up with this address on the new relay, and does not get the mail")
		return nil
	case !exists:
		m.cursor, m.summary.NewAccounts = cursor{lastRun: m.lastRun}, 1
	}
	m.summary.Accounts, m.cursor.directory = 1, m.Directory
	m.planAccount(holder.GetForeignHash())
	if source, err := maildir.Read(m.directory); err != nil {
		m.recordProblem("its mail is missing: %v", err)
	} else if err := m.copyMail(source); err != nil {
		return err
	}
	return m.commit()
}

// planAccount keeps even an address without a usable password from strangers. storedHash is that of an
// earlier import, which stays once the relay has run.
func (m *mailboxImport) planAccount(storedHash account.ForeignHash) {
	var hash account.ForeignHash
	login, err := maildir.ReadLogin(m.directory)
	if err == nil {
		hash, err = account.ParseForeignHash(login.PasswordHash)
	}
	if storedHash != (account.ForeignHash{}) && !m.isUnused() {
		hash = storedHash
	} else if err != nil {
		m.recordProblem("nobody can log in: %v", err)
	}
	now := m.Clock.Now()
	m.steps = append(m.steps, func(tx *store.Tx) error {
		return m.Accounts.Import(tx, m.owner, hash, now.Sub(cmp.Or(login.LastLogin, now)))
	})
	setTimes, err := maildir.ReadPushTokens(m.directory)
	if err != nil {
		m.recordProblem("its push tokens are missing until its devices connect: %v", err)
	}
	if m.summary.PushTokens = len(setTimes); len(setTimes) == 0 {
		return
	}
	m.steps = append(m.steps, func(tx *store.Tx) error {
		expiryNow := m.ExpiryClock.Now()
		tokens, err := push.ListTokens(tx, m.owner, expiryNow)
		for value, setAt := range setTimes {
			if !slices.ContainsFunc(tokens, func(token push.Token) bool { return token.Value == value }) {
				tokens = append(tokens, push.Token{Value: value, SetAt: expiryNow.Add(-max(now.Sub(setAt), 0))})
			}
		}
		push.SetTokens(tx, m.owner, tokens)
		return err
	})
}

func (m *mailboxImport) copyMail(source maildir.Mailbox) error {
	if len(source.OtherFolders) > 0 {
		m.recordProblem("the mail in the folders %q is missing: they hold drafts or discarded mail, or are not readable directories", source.OtherFolders)
	}
	if m.cursor.uidValidity != source.UIDValidity && source.UIDValidity != 0 {
		if m.cursor.uidValidity, m.cursor.skippedUID = source.UIDValidity, 0; m.isUnused() {
			m.steps = append(m.steps, func(tx *store.Tx) error { return m.Mailboxes.AdoptUIDs(tx, m.owner, source.UIDValidity, 0) })
		}
	}
	if m.isUnused() && m.summary.NewAccounts == 0 {
		if err := m.mirrorChanges(source); err != nil {
			return err
		}
	}
	for _, message := range source.Messages {
		if m.files[computeFileID(message)] != 0 || message.UID != 0 && message.UID < m.cursor.skippedUID {
			continue
		}
		message.UID = cmp.Or(message.UID, source.NextUID) // An app may have passed every lower UID.
		err := message.UseContent(func(content io.Reader, receivedAt time.Time) error { return m.addMessage(message, content, receivedAt) })
		if storeErr, isFatal := errors.AsType[storeError](err); isFatal {
			return storeErr.error
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			m.recordProblem("%v", err)
		}
		if len(m.batch) >= maxBatchMessages || m.batchBytes >= maxBatchBytes {
			if err := m.commit(); err != nil {
				return err
			}
		}
	}
	m.finalStep = func(tx *store.Tx) error {
		if m.isUnused() && m.cursor.uidValidity == source.UIDValidity {
			return m.mirrorUIDs(tx, source)
		}
		return m.Mailboxes.AdoptUIDs(tx, m.owner, 0, source.NextUID)
	}
	return nil
}

func parseFlags(letters string) (flags mailbox.Flags) {
	for letter, flag := range map[rune]mailbox.Flags{
		'D': mailbox.FlagDraft, 'F': mailbox.FlagFlagged, 'R': mailbox.FlagAnswered, 'S': mailbox.FlagSeen, 'T': mailbox.FlagDeleted,
	} {
		if strings.ContainsRune(letters, letter) {
			flags |= flag
		}
	}
	return flags
}

// storeError marks an error that concerns the new relay, and not one message.
type storeError struct{ error }

// sourceReader remembers whether an error was that of the source.
type sourceReader struct {
	io.Reader
	remaining int64
	err       error
}

func (r *sourceReader) Read(buffer []byte) (int, error) {
	length, err := r.Reader.Read(buffer)
	if r.remaining -= int64(length); r.remaining < 0 {
		err = errors.New("it is more than twice as large as limits.message_bytes")
	}
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return length, err
}

// unknownAuthor replaces a From field that cannot be parsed. The null sender would mark the
// message as the relay's own notification, which never counts as unfetched.
const unknownAuthor = "unknown@author.invalid"

func (m *mailboxImport) addMessage(file maildir.Message, content io.Reader, receivedAt time.Time) error {
	digest := sha256.New()
	source := &sourceReader{Reader: io.TeeReader(content, digest), remaining: 2 * m.MaxMessageBytes}
	var prefix bytes.Buffer
	_, _ = io.CopyN(&prefix, source, mailauth.MaxHeaderBytes) // source.err has any failure.
	if source.err != nil {
		return source.err
	}
	message := envelope.Envelope{Data: prefix.Bytes()}
	if prefix.Len() == mailauth.MaxHeaderBytes {
		var err error
		if message, err = intake.ReadMessage(m.ctx, m.Store, io.MultiReader(bytes.NewReader(prefix.Bytes()), source)); source.err != nil {
			return source.err
		} else if err != nil {
			return storeError{err}
		}
	}
	message.From = unknownAuthor
	if header, err := mailauth.ParseHeader(prefix.Bytes()); err == nil {
		message.From, message.Class = header.From, envelope.ClassifySender(header.From)
	}
	if m.cursor.comparesContent {
		message.DeduplicationKey = digest.Sum(nil)
	}
	m.batch = append(m.batch, mailbox.Imported{Envelope: message, UID: file.UID, Received: receivedAt, Flags: parseFlags(file.Flags)})
	m.batchFiles, m.batchBytes = append(m.batchFiles, computeFileID(file)), m.batchBytes+int(message.GetSize())
	return nil
}

// commit stores the pending steps and messages with the cursor.
func (m *mailboxImport) commit() error {
	var storedCount int
	var storedBytes int64
	err := m.Store.Update(m.ctx, func(tx *store.Tx) error {
		for _, step := range m.steps {
			if err := step(tx); err != nil {
				return err
			}
		}
		uids, err := m.Mailboxes.Import(tx, m.owner, m.batch)
		for index, uid := range uids {
			if uid != 0 {
				if m.recordFile(tx, m.batchFiles[index], uid); storedCount == 0 {
					err = drain.ExtendBacklog(tx, m.owner, uid, m.ExpiryClock)
				}
				storedCount, storedBytes = storedCount+1, storedBytes+m.batch[index].GetSize()
			}
		}
		if m.cursor.save(tx, m.owner); err != nil || m.finalStep == nil {
			return err
		}
		return m.finalStep(tx)
	})
	for _, message := range m.batch {
		if message.HasBody() {
			m.Store.DiscardBody(m.ctx, message.Body)
		}
	}
	m.summary.Messages, m.summary.Bytes = m.summary.Messages+storedCount, m.summary.Bytes+storedBytes
	m.steps, m.batch, m.batchFiles, m.batchBytes = nil, nil, nil, 0
	return err
}
