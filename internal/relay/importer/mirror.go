package importer

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/maildir"
	"example.org/vostok/internal/relay/push"
	"example.org/vostok/internal/relay/store"
)

// Until the relay has run, the source is authoritative, and nobody has seen a UID here.
// A listing of a running source may be incomplete, so the next run can undo every
// change that this file makes.

// mirrorChanges applies the deletions and the flags of the source to what is imported.
// It also deletes what an earlier release has imported, which is then copied again.
func (m *mailboxImport) mirrorChanges(source maildir.Mailbox) error {
	flagsByUID, missingFiles := make(map[uint32]mailbox.Flags, len(m.files)), maps.Clone(m.files)
	for _, message := range source.Messages {
		if id := computeFileID(message); m.files[id] != 0 {
			flagsByUID[m.files[id]] = parseFlags(message.Flags)
			delete(missingFiles, id)
		}
	}
	var deleted []uint32
	changed := map[mailbox.Flags][]uint32{}
	err := m.Store.View(m.ctx, func(reader store.Reader) error {
		return m.Mailboxes.Scan(reader, m.owner, 0, func(stored mailbox.Message) (bool, error) {
			if flags, exists := flagsByUID[stored.UID]; !exists && !stored.IsForwardable() {
				deleted = append(deleted, stored.UID)
			} else if exists && flags != stored.Flags {
				changed[flags] = append(changed[flags], stored.UID)
			}
			return true, nil
		})
	})
	if m.cursor.skippedUID, m.cursor.comparesContent = 0, false; err != nil {
		return err
	}
	// The records go first: after an interruption, none may name a deleted message.
	err = updateInPages(m, slices.Collect(maps.Keys(missingFiles)), func(tx *store.Tx, page []fileID) error {
		for _, id := range page {
			tx.Delete(buildFileKey(m.owner, id))
			delete(m.files, id)
		}
		return nil
	})
	if err == nil {
		err = updateInPages(m, deleted, func(tx *store.Tx, page []uint32) error { return m.Mailboxes.Delete(tx, m.owner, page) })
	}
	for flags, uids := range changed {
		err = errors.Join(err, updateInPages(m, uids, func(tx *store.Tx, page []uint32) error {
			return m.Mailboxes.UpdateFlagsOfAll(tx, m.owner, page, ^mailbox.Flags(0), flags, func(uint32, mailbox.Flags) {})
		}))
	}
	m.summary.DeletedMessages = len(deleted)
	return err
}

// updateInPages applies items in transactions of bounded size, each with the cursor.
func updateInPages[Item any](m *mailboxImport, items []Item, apply func(*store.Tx, []Item) error) error {
	for page := range slices.Chunk(items, maxBatchMessages) {
		m.steps = append(m.steps, func(tx *store.Tx) error { return apply(tx, page) })
		if err := m.commit(); err != nil {
			return err
		}
	}
	return nil
}

// mirrorUIDs gives each imported message its UID of the source. Those without one
// follow, where Dovecot would put them.
func (m *mailboxImport) mirrorUIDs(tx *store.Tx, source maildir.Mailbox) error {
	newUIDs, nextUID := map[uint32]uint32{}, max(source.NextUID, 1)
	for _, message := range source.Messages {
		id, uid := computeFileID(message), message.UID
		if m.files[id] == 0 {
			continue
		}
		if uid == 0 {
			uid, nextUID = nextUID, nextUID+1
		}
		if m.files[id] != uid {
			newUIDs[m.files[id]] = uid
			m.recordFile(tx, id, uid)
		}
	}
	return m.Mailboxes.RenumberMessages(tx, m.owner, newUIDs, nextUID)
}

// removeMissingAccounts applies the deletions of whole accounts.
func removeMissingAccounts(ctx context.Context, options *Options, lastRun time.Time, summary *Summary) error {
	var jobs []*mailboxImport
	return options.Mailboxes.VisitAccounts(ctx, func(reader store.Reader, holder account.Account) error {
		stored, isImported, err := loadCursor(reader, holder.Address)
		if err != nil || !isImported || !stored.lastRun.Equal(lastRun) || holder.State == account.Deleted {
			return err
		}
		job := newMailboxImport(ctx, options, holder.Address.String(), lastRun)
		if _, err := os.Lstat(job.directory); errors.Is(err, fs.ErrNotExist) {
			job.owner, job.cursor = holder.Address, stored
			jobs = append(jobs, job)
		}
		return nil
	}, func() (err error) {
		for ; len(jobs) > 0 && err == nil; jobs = jobs[1:] {
			err = jobs[0].removeAccount()
			summary.add(jobs[0].summary)
		}
		return err
	})
}

func (m *mailboxImport) removeAccount() error {
	if m.cursor.directory != m.Directory {
		m.recordProblem("an import from another directory or by an earlier release has created it, and this source lacks it; it stays until `vostok relay account delete`")
		return nil
	}
	err := m.Store.View(m.ctx, m.loadFiles)
	if err == nil {
		err = m.mirrorChanges(maildir.Mailbox{})
	}
	if err != nil {
		return err
	}
	m.summary.DeletedAccounts = 1
	return m.Store.Update(m.ctx, func(tx *store.Tx) error {
		tx.Delete(buildCursorKey(m.owner))
		push.SetTokens(tx, m.owner, nil)
		return m.Mailboxes.UndoImport(tx, m.owner)
	})
}
