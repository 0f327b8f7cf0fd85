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
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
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
	// An app may have passed every UID below sourceNextUID. requiredUID equals it once
	// all messages with such a UID are in the batch.
	sourceNextUID, requiredUID uint32
	// steps and batch go into the next transaction.
	steps      []func(*store.Tx) error
	batch      []mailbox.Imported
	batchBytes int
}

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
		m.cursor, m.summary.NewAccounts = cursor{isMirror: true, lastRun: m.lastRun}, 1
	}
	m.summary.Accounts = 1
	m.planAccount()
	if source, err := maildir.Read(m.directory); err != nil {
		m.recordProblem("its mail is missing: %v", err)
	} else if err := m.copyMail(source); err != nil {
		return err
	}
	return m.commit()
}

// planAccount keeps even an address without a usable password from strangers.
func (m *mailboxImport) planAccount() {
	var hash account.ForeignHash
	login, err := maildir.ReadLogin(m.directory)
	if err == nil {
		hash, err = account.ParseForeignHash(login.PasswordHash)
	}
	if err != nil {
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
		m.recordProblem("the mail in the folders %q is missing: this relay has only INBOX", source.OtherFolders)
	}
	// Until the relay has run, the source is authoritative, and nobody has seen a UID here.
	isUnused := m.cursor.lastRun.Equal(m.lastRun)
	if m.cursor.uidValidity != source.UIDValidity && source.UIDValidity != 0 {
		m.cursor.isMirror = m.cursor.isMirror && m.cursor.nextUID == 0
		if m.cursor.uidValidity, m.cursor.nextUID = source.UIDValidity, 0; isUnused {
			m.steps = append(m.steps, func(tx *store.Tx) error { return m.Mailboxes.AdoptUIDs(tx, m.owner, source.UIDValidity, 0) })
		}
	} else if isUnused && m.cursor.isMirror && m.cursor.nextUID > 0 {
		if err := m.mirrorChanges(source); err != nil {
			return err
		}
	}
	// The cursor stops at a message that cannot be read, so that the next run tries it
	// again. The messages behind it are then recognized by their content.
	isComplete := true
	m.sourceNextUID = source.NextUID
	for _, message := range source.Messages {
		if message.UID != 0 && message.UID < m.cursor.nextUID {
			continue
		}
		if message.UID == 0 || !isComplete {
			m.cursor.hasUnlisted, m.cursor.isMirror = true, false
		}
		err := message.UseContent(func(content io.Reader, receivedAt time.Time) error { return m.addMessage(message, content, receivedAt) })
		if storeErr, isFatal := errors.AsType[storeError](err); isFatal {
			return storeErr.error
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			m.recordProblem("%v", err)
			isComplete = false
		}
		if isComplete && message.UID != 0 {
			m.cursor.nextUID = message.UID + 1
		}
		if len(m.batch) >= maxBatchMessages || m.batchBytes >= maxBatchBytes {
			if err := m.commit(); err != nil {
				return err
			}
		}
	}
	if isComplete {
		m.cursor.nextUID = max(m.cursor.nextUID, source.NextUID)
	}
	m.requiredUID = source.NextUID
	return nil
}

// mirrorChanges applies the deletions and the flags of the source to what is imported.
func (m *mailboxImport) mirrorChanges(source maildir.Mailbox) error {
	flagsByUID := make(map[uint32]mailbox.Flags, len(source.Messages))
	for _, message := range source.Messages {
		flagsByUID[message.UID] = parseFlags(message.Flags)
	}
	var deleted []uint32
	changed := map[mailbox.Flags][]uint32{}
	err := m.Store.View(m.ctx, func(reader store.Reader) error {
		return m.Mailboxes.Scan(reader, m.owner, 0, func(stored mailbox.Message) (bool, error) {
			if flags, exists := flagsByUID[stored.UID]; !exists && stored.UID < m.cursor.nextUID {
				deleted = append(deleted, stored.UID)
			} else if exists && flags != stored.Flags {
				changed[flags] = append(changed[flags], stored.UID)
			}
			return true, nil
		})
	})
	updateInPages := func(uids []uint32, apply func(*store.Tx, []uint32) error) {
		for page := range slices.Chunk(uids, maxBatchMessages) {
			if err == nil {
				err = m.Store.Update(m.ctx, func(tx *store.Tx) error { return apply(tx, page) })
			}
		}
	}
	updateInPages(deleted, func(tx *store.Tx, page []uint32) error { return m.Mailboxes.Delete(tx, m.owner, page) })
	for flags, uids := range changed {
		updateInPages(uids, func(tx *store.Tx, page []uint32) error {
			return m.Mailboxes.UpdateFlagsOfAll(tx, m.owner, page, ^mailbox.Flags(0), flags, func(uint32, mailbox.Flags) {})
		})
	}
	m.summary.DeletedMessages = len(deleted)
	return err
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
	if header, err := mailauth.ParseHeader(prefix.Bytes()); err == nil {
		message.From, message.Class = header.From, envelope.ClassifySender(header.From)
	}
	if m.cursor.hasUnlisted {
		message.DeduplicationKey = digest.Sum(nil)
	}
	m.batch = append(m.batch, mailbox.Imported{Envelope: message, UID: cmp.Or(file.UID, m.sourceNextUID), Received: receivedAt, Flags: parseFlags(file.Flags)})
	m.batchBytes += int(message.GetSize())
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
		before, beforeErr := m.Mailboxes.GetStatus(tx, m.owner)
		if len(m.batch) > 0 && m.batch[0].UID < before.NextUID {
			m.cursor.isMirror = false
		}
		var importErr error
		storedCount, importErr = m.Mailboxes.Import(tx, m.owner, m.batch)
		after, afterErr := m.Mailboxes.GetStatus(tx, m.owner)
		storedBytes = after.ChatBytes + after.UpdateBytes - before.ChatBytes - before.UpdateBytes
		m.cursor.save(tx, m.owner)
		if err := errors.Join(beforeErr, importErr, afterErr); err != nil || after.NextUID >= m.requiredUID {
			return err
		}
		return m.Mailboxes.AdoptUIDs(tx, m.owner, 0, m.requiredUID)
	})
	for _, message := range m.batch {
		if message.HasBody() {
			m.Store.DiscardBody(m.ctx, message.Body)
		}
	}
	m.summary.Messages, m.summary.Bytes = m.summary.Messages+storedCount, m.summary.Bytes+storedBytes
	m.steps, m.batch, m.batchBytes = nil, nil, 0
	return err
}
