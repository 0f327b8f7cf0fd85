package mailbox

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/keytable"
	"example.org/vostok/internal/relay/store"
)

// A header row of version 1 lacks the fields of the fetched index.
const oldestHeaderVersion, headerVersion = 1, 2

// header is all that a delivery needs to know of a mailbox. It has no pointer, so that
// the headers of all mailboxes cost the garbage collector nothing.
//
// The header row describes the mailbox without its tail, and is written with each change
// of the runs. A slice that joins the tail thus writes no row of its mailbox.
type header struct {
	nextUID      uint32
	messageCount uint32
	updateBytes  int64
	// The tail is the tailLength entries of the journal from tailUID on.
	tailUID, tailLength uint32
	tailBytes           int64
	slot                journalSlot

	// lastEnvelope numbers the envelope that last named the mailbox, at lastRecipientIndex.
	// firstNewUID was nextUID when the batch of that envelope began.
	lastEnvelope                    uint64
	lastRecipientIndex, firstNewUID uint32

	isDraining bool
	// isFull is true from a deferral for the quota until the next deletion.
	isFull bool
	// isComplete is false for the row alone, which lacks the tail and the incarnation's skip.
	isComplete bool
	// hasUnsavedSkip is true until the row has the incarnation's uidSkip.
	hasUnsavedSkip bool
	// isKnownActive spares deliveries the lookup of the account, and makes lastLogin valid.
	isKnownActive bool
	// isStaged is true while the header counts slices that are neither in the tail nor in
	// a run. bypassesJournal sends those to runs.
	isStaged, bypassesJournal bool

	// firstUID is a lower bound of all UIDs. Scans start there, to skip the
	// tombstones of deleted messages.
	firstUID uint32
	// indexedUID is the UID up to which the acknowledgements of devices have reached the fetched
	// index, which has fetchedIDCount IDs.
	indexedUID, fetchedIDCount uint32
	// uidValidity is zero unless the mailbox was imported.
	uidValidity uint32
	// uidSkip is the part of the incarnation's that nextUID includes.
	uidSkip   uint64
	chatBytes int64
	lastLogin int64 // in seconds since 1970
}

// handle is a header with its address.
type handle struct {
	*header
	owner address.Address
}

func newHeader() header { return header{firstUID: 1, nextUID: 1, tailUID: 1} }

func buildOwnerKey(table store.Table, owner address.Address) store.Key {
	return store.NewKey(table).AppendString(owner.Local())
}

// openMailbox returns the complete header. In a transaction that is the cached
// one, so a caller that modifies it must save it.
func (s *Service) openMailbox(reader store.Reader, owner address.Address) (current handle, err error) {
	if current, err = s.openHeader(reader, owner); err != nil || current.isComplete {
		return current, err
	}
	entries, err := s.journal.listEntries(reader, owner, current.tailUID, nil)
	if err != nil {
		return current, err
	}
	incarnation, err := s.getIncarnation(reader)
	if err != nil {
		return current, err
	}
	for _, entry := range entries {
		current.nextUID, current.tailBytes = entry.uid+1, current.tailBytes+int64(entry.size)
	}
	current.tailLength = uint32(len(entries))
	current.markComplete(incarnation.uidSkip)
	return current, nil
}

// markComplete follows the addition of the tail to nextUID, tailLength and tailBytes. uidSkip is the incarnation's.
func (h *header) markComplete(uidSkip uint64) {
	h.messageCount, h.updateBytes, h.isComplete = h.messageCount+h.tailLength, h.updateBytes+h.tailBytes, true
	if uidSkip > h.uidSkip {
		h.nextUID = uint32(min(uint64(h.nextUID)+uidSkip-h.uidSkip, math.MaxUint32))
		h.uidSkip, h.hasUnsavedSkip = uidSkip, true
	}
}

// openHeader is openMailbox, except that the header may be the row alone.
func (s *Service) openHeader(reader store.Reader, owner address.Address) (handle, error) {
	tx, isTransaction := reader.(*store.Tx)
	if isTransaction {
		if cached := s.headers.Get(tx, owner.Local()); cached != nil {
			return handle{cached, owner}, nil
		}
	}
	value, found, err := bypassCache(reader).Get(buildOwnerKey(tableHeaders, owner))
	stored := newHeader()
	if err == nil && found {
		err = stored.decode(value)
	}
	if err != nil || !isTransaction {
		return handle{&stored, owner}, err
	}
	return handle{s.headers.Put(tx, owner.Local(), stored), owner}, nil
}

// bypassCache is for rows that are unlikely to be read again by a transaction.
func bypassCache(reader store.Reader) store.Reader {
	if tx, isTransaction := reader.(*store.Tx); isTransaction {
		return tx.BypassCache()
	}
	return reader
}

func (h *header) decode(value []byte) error {
	version := store.SelectVersion(value, oldestHeaderVersion, headerVersion)
	row := store.NewDecoder(value, version)
	h.firstUID, h.nextUID, h.messageCount = uint32(row.ReadUint()), uint32(row.ReadUint()), uint32(row.ReadUint())
	h.chatBytes, h.updateBytes, h.uidValidity, h.uidSkip = int64(row.ReadUint()), int64(row.ReadUint()), uint32(row.ReadUint()), row.ReadUint()
	h.isDraining, h.isFull, h.tailUID = row.ReadBool(), row.ReadBool(), h.nextUID
	if version > oldestHeaderVersion {
		h.indexedUID, h.fetchedIDCount = uint32(row.ReadUint()), uint32(row.ReadUint())
	}
	if err := row.Finish(); err != nil {
		return fmt.Errorf("read mailbox header: %w", err)
	}
	return nil
}

func (h *header) appendRow(buffer []byte) []byte {
	buffer = append(buffer, headerVersion)
	for _, number := range [...]int64{
		int64(h.firstUID), int64(h.tailUID), int64(h.messageCount - h.tailLength), h.chatBytes, h.updateBytes - h.tailBytes,
		int64(h.uidValidity), int64(h.uidSkip), packBit(h.isDraining, 1), packBit(h.isFull, 1), int64(h.indexedUID), int64(h.fetchedIDCount),
	} {
		buffer = binary.AppendUvarint(buffer, uint64(number))
	}
	return buffer
}

// saveHeader writes the header row. The tail stays, unless the UIDs skip after it.
func (s *Service) saveHeader(tx *store.Tx, current handle) error {
	if current.hasUnsavedSkip {
		if err := s.writeTail(tx, current); err != nil {
			return err
		}
	}
	if current.hasUnsavedSkip = false; current.tailLength == 0 {
		current.tailUID = current.nextUID
	}
	if current.messageCount == 0 {
		current.firstUID = current.nextUID
	}
	s.rowBuffer = current.appendRow(s.rowBuffer[:0])
	tx.Set(buildOwnerKey(tableHeaders, current.owner), s.rowBuffer)
	return nil
}

// saveAndNotify is saveHeader for a change that the mailbox's watchers learn of.
func (s *Service) saveAndNotify(tx *store.Tx, current handle) error {
	tx.OnCommit(func() { s.watchers.notify(ChangeRemoval, current.owner) })
	return s.saveHeader(tx, current)
}

// preloadHeaders fills the cache with two sequential scans, where a transaction would
// read two rows at random for each mailbox. No transaction may be using the Service.
func (s *Service) preloadHeaders(ctx context.Context, reader store.Reader) (isLoaded bool) {
	headers := keytable.NewCache[header](s.headerCacheBytes)
	err := s.accounts.Scan(reader, "", func(holder account.Account) (bool, error) {
		if initial := newHeader(); holder.IsReceiving() {
			initial.recordAccount(&holder)
			headers.Preload(holder.Address.Local(), initial)
		}
		return !headers.IsFull(), ctx.Err()
	})
	if table := store.NewKey(tableHeaders); err == nil {
		err = reader.Scan(table, table.End(), func(key, value []byte) (bool, error) {
			if cached := headers.Get(nil, store.NewKeyDecoder(key).ReadString()); cached != nil {
				return true, cached.decode(value)
			}
			return true, ctx.Err()
		})
	}
	if err != nil {
		s.logger.Warn("cannot preload the mailbox headers", "error", err)
		return false
	}
	s.headers = headers
	return true
}

func (h *header) recordAccount(holder *account.Account) {
	h.isKnownActive, h.lastLogin = holder.IsReceiving(), holder.LastLogin.Unix()
}

// scanMessages visits the messages from firstUID on: those of the runs, and then
// the tail. The header may be the row alone.
func (s *Service) scanMessages(reader store.Reader, current handle, firstUID uint32, visit func(*Message) (more bool, err error)) error {
	firstUID, more := max(firstUID, current.firstUID), true
	if current.hasRunsFrom(firstUID) {
		err := current.scanRuns(reader, firstUID, func(_ uint32, run []Message) (_ bool, err error) {
			more, err = visitRun(run, firstUID, visit)
			return more, err
		})
		if err != nil {
			return err
		}
	}
	if !more || current.isComplete && current.tailLength == 0 {
		return nil
	}
	entries, err := s.journal.listEntries(reader, current.owner, max(firstUID, current.tailUID), nil)
	if err == nil {
		_, err = visitTail(current.owner, entries, visit)
	}
	return err
}

// hasRunsFrom returns false if no run has a UID of at least firstUID.
func (h *header) hasRunsFrom(firstUID uint32) bool {
	return firstUID < h.tailUID && h.messageCount > h.tailLength
}

func visitRun(run []Message, firstUID uint32, visit func(*Message) (more bool, err error)) (more bool, err error) {
	more = true
	for index := 0; index < len(run) && more && err == nil; index++ {
		if run[index].UID >= firstUID {
			more, err = visit(&run[index])
		}
	}
	return more, err
}

func visitTail(owner address.Address, entries []tailEntry, visit func(*Message) (more bool, err error)) (more bool, err error) {
	var message Message
	more = true
	for index := 0; index < len(entries) && more && err == nil; index++ {
		numbers := entries[index].getNumbers()
		message = numbers.buildMessage(owner)
		more, err = visit(&message)
	}
	return more, err
}

func (h *header) addTotals(message *Message, sign int64) {
	h.messageCount += uint32(sign)
	if message.Class == envelope.Chat {
		h.chatBytes += sign * message.Size
	} else {
		h.updateBytes += sign * message.Size
	}
}

// addUsage counts message in (sign 1) or out (sign -1).
func (current handle) addUsage(tx *store.Tx, message *Message, sign int64) error {
	current.addTotals(message, sign)
	if message.chargedSource == "" {
		return nil
	}
	return tx.AddUint(buildOwnerKey(tableSourceUsage, current.owner).AppendString(message.chargedSource), sign*message.Size)
}
