package queue

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// receipt is what the queue keeps of a tracked message: its remote domains, and no
// address that has it.
type receipt struct {
	epoch uint64
	// leaseEnd is zero without a lease. Both times are on the expiry clock.
	createdAt, leaseEnd time.Time
	kind                Stream
	// hasExceptions is true if rows follow the receipt. Without them, reading it needs no scan.
	hasExceptions bool
	// domains has each domain once per section, separated by spaces.
	domains []byte
}

// buildReceiptKey starts with the sequence, so that no compaction rewrites the older receipts. The empty
// string before it sorts these keys before those of earlier formats, which start with the owner.
func buildReceiptKey(owner address.Address, sequence uint64) store.Key {
	return store.NewKey(tableReceipts).AppendString("").AppendUint64(sequence).AppendString(owner.String())
}

func (r receipt) encode() []byte {
	return store.NewEncoder(entryVersion).Grow(len(r.domains) + 40).PutUint(r.epoch).PutTime(r.createdAt).PutTime(r.leaseEnd).
		PutUint(uint64(r.kind)).PutBool(r.hasExceptions).PutBytes(r.domains).Bytes()
}

// decodeReceipt returns a receipt that refers to value.
func decodeReceipt(value []byte) (receipt, error) {
	version := store.SelectVersion(value, version1, entryVersion)
	row := store.NewDecoder(value, version)
	var decoded receipt
	if version == version1 {
		decoded = readVersion1Receipt(row)
	} else {
		decoded = receipt{row.ReadUint(), row.ReadTime(), row.ReadTime(), Stream(row.ReadUint()) % StreamCount, row.ReadBool(), row.ReadSharedBytes()}
	}
	if err := row.Finish(); err != nil {
		return receipt{}, fmt.Errorf("decode receipt: %w", err)
	}
	return decoded, nil
}

// loadReceipt returns one with the epoch 0 if there is none.
func loadReceipt(reader store.Reader, key store.Key) (receipt, error) {
	value, found, err := reader.Get(key)
	if err != nil || !found {
		return receipt{}, err
	}
	return decodeReceipt(value)
}

// visitDomains passes each domain with the sequence of its last section.
func (r receipt) visitDomains(firstSequence uint64, visit func(domain string, lastSequence uint64)) {
	current, lastSequence := "", firstSequence
	for domain := range strings.SplitSeq(string(r.domains), " ") { // The last one is empty.
		if domain == current {
			lastSequence++
			continue
		} else if current != "" {
			visit(current, lastSequence)
		}
		current, lastSequence = domain, firstSequence
	}
}

// exceptionRow has what a cursor cannot say about one section of a tracked message.
type exceptionRow struct {
	isSkipped bool
	// retrySequence is that of the last retry that reached a recipient, or zero.
	retrySequence uint64
	// results has the recipients who lack the message, by local part.
	results map[string]envelope.Result
}

func buildExceptionKey(e *entry, domain string) store.Key {
	return buildReceiptKey(e.terms.Owner, e.FirstTicket.Sequence).AppendString(domain).AppendUint64(cmp.Or(e.sectionSequence, e.Ticket.Sequence))
}

// saveExceptionRow stores row under key, which is from buildExceptionKey.
func saveExceptionRow(tx *store.Tx, e *entry, key store.Key, row exceptionRow) error {
	tx.Set(key, row.encode())
	key = buildReceiptKey(e.terms.Owner, e.FirstTicket.Sequence)
	stored, err := loadReceipt(tx, key)
	if stored.epoch != 0 && !stored.hasExceptions {
		stored.hasExceptions = true
		tx.Set(key, stored.encode())
	}
	return err
}

// encode stores a result only where it differs from the previous one.
func (r exceptionRow) encode() []byte {
	row := store.NewEncoder(rowVersion).PutBool(r.isSkipped).PutUint(r.retrySequence).PutUint(uint64(len(r.results)))
	var previous envelope.Result
	for _, local := range slices.Sorted(maps.Keys(r.results)) {
		result := r.results[local]
		if row.PutString(local).PutBool(result != previous); result != previous {
			row.PutUint(uint64(result.Code)).PutString(truncateReason(result.Reason))
		}
		previous = result
	}
	return row.Bytes()
}

func decodeExceptionRow(value []byte) (exceptionRow, error) {
	row := store.NewDecoder(value, rowVersion)
	decoded := exceptionRow{row.ReadBool(), row.ReadUint(), map[string]envelope.Result{}}
	var result envelope.Result
	for range row.ReadCount() {
		local := row.ReadString()
		if row.ReadBool() {
			result = envelope.NewResult(int(row.ReadUint()), row.ReadString())
		}
		decoded.results[local] = result
	}
	if err := row.Finish(); err != nil {
		return exceptionRow{}, fmt.Errorf("decode exceptions: %w", err)
	}
	return decoded, nil
}

// saveExceptions records the results of recipients, who are in one domain, if e is tracked.
func saveExceptions(tx *store.Tx, e *entry, recipients []address.Address, results []envelope.Result) error {
	if !e.terms.IsTracked || !e.isRetry() && !slices.ContainsFunc(results, isException) {
		return nil
	}
	key, row := buildExceptionKey(e, recipients[0].Domain()), exceptionRow{results: map[string]envelope.Result{}}
	if e.isRetry() {
		value, found, err := tx.BypassCache().Get(key)
		if found {
			row, err = decodeExceptionRow(value)
		}
		if err != nil {
			return err
		}
	}
	// An address can have several key packets, and then lacks the message if any failed.
	hasChanged := false
	for index, result := range results {
		if e.isRetry() && !isException(result) {
			delete(row.results, recipients[index].Local())
			row.retrySequence, hasChanged = e.Ticket.Sequence, true
		}
	}
	for index, result := range results {
		if local := recipients[index].Local(); isException(result) {
			previous, found := row.results[local]
			row.results[local], hasChanged = result, hasChanged || !found || previous != result
		}
	}
	if hasChanged {
		return saveExceptionRow(tx, e, key, row)
	}
	return nil
}

// recordSkip records that the lease of a section ended before it was sent. If other
// recipients in its domain may have the message, its own are deferred one by one.
func (q *Queue) recordSkip(tx *store.Tx, skipped *section) error {
	e, domain := skipped.entry, string(skipped.domain)
	if e.isSplit || e.isRetry() {
		results := slices.Repeat([]envelope.Result{envelope.NewResult(451, ReasonLeaseEnded)}, skipped.count)
		return saveExceptions(tx, e, skipped.toMessage().Unpack(domain).Recipients, results)
	} else if e.terms.IsTracked {
		return saveExceptionRow(tx, e, buildExceptionKey(e, domain), exceptionRow{isSkipped: true})
	}
	return nil
}

// trackedMessage is a receipt with its exceptions.
type trackedMessage struct {
	key      store.Key
	owner    address.Address
	sequence uint64
	receipt
	// exceptions is keyed by domain.
	exceptions map[string][]exceptionRow
}

// scanReceipts visits the messages in [lower, upper) until visit returns false. Exceptions
// without a receipt come as a message whose epoch is zero.
func scanReceipts(reader store.Reader, lower, upper store.Key, visit func(*trackedMessage) bool) error {
	var current *trackedMessage
	err := reader.Scan(lower, upper, func(key, value []byte) (_ bool, err error) {
		fields := store.NewKeyDecoder(key)
		_, sequence, owner := fields.ReadString(), fields.ReadUint64(), address.Address(fields.ReadString())
		if current != nil && (current.owner != owner || current.sequence != sequence) {
			finished := current
			if current = nil; !visit(finished) {
				return false, nil
			}
		}
		if current == nil {
			current = &trackedMessage{key: buildReceiptKey(owner, sequence), owner: owner, sequence: sequence}
		}
		if len(key) == len(current.key) {
			current.receipt, err = decodeReceipt(slices.Clone(value))
			return true, err
		}
		if current.exceptions == nil {
			current.exceptions = map[string][]exceptionRow{}
		}
		row, err := decodeExceptionRow(value)
		domain := fields.ReadString()
		current.exceptions[domain] = append(current.exceptions[domain], row)
		return true, err
	})
	if err == nil && current != nil {
		visit(current)
	}
	return err
}

// getLastSequence returns the last sequence that carried the message to domain, given
// that of its last section.
func (m *trackedMessage) getLastSequence(domain string, sequence uint64) uint64 {
	for _, row := range m.exceptions[domain] {
		sequence = max(sequence, row.retrySequence)
	}
	return sequence
}

// loadTrackedMessage returns one with the epoch 0 if there is none.
func loadTrackedMessage(reader store.Reader, key store.Key) (_ *trackedMessage, err error) {
	message := &trackedMessage{}
	if message.receipt, err = loadReceipt(reader, key); message.hasExceptions {
		err = scanReceipts(reader, key, key.End(), func(found *trackedMessage) bool { message = found; return false })
	}
	return message, err
}

// GetProgress returns the state of a tracked message of owner, or ErrUnknownTicket.
func (q *Queue) GetProgress(reader store.Reader, owner address.Address, ticket Ticket) (Progress, error) {
	return q.readProgress(reader, owner, ticket, true)
}

// GetOutcome is GetProgress without the Positions, which are most of its cost.
func (q *Queue) GetOutcome(reader store.Reader, owner address.Address, ticket Ticket) (Progress, error) {
	return q.readProgress(reader, owner, ticket, false)
}

func (q *Queue) readProgress(reader store.Reader, owner address.Address, ticket Ticket, needsPositions bool) (progress Progress, err error) {
	message, err := loadTrackedMessage(reader, buildReceiptKey(owner, ticket.Sequence))
	if err != nil {
		return progress, err
	} else if message.epoch != ticket.Epoch || ticket.Epoch == 0 {
		return progress, ErrUnknownTicket
	}
	readerVersion, err := store.GetUint(reader, store.NewKey(tableSettleVersion))
	if err != nil {
		return progress, err
	}
	skipped, resending := message.listExceptions(&progress)
	progress.MayBeBehind = ticket.Epoch != q.epoch
	if needsPositions {
		position := q.options.Store.GetPosition()
		if ticket.Epoch != q.epoch || position.Epoch != q.storeEpoch {
			position = api.Position{} // Damage may have removed what an earlier epoch has stored in the relay's own mailboxes.
		}
		progress.Positions = make(map[string]api.Position, bytes.Count(message.domains, []byte{' '})+1)
		progress.Positions[q.options.Domain] = position
	}
	// unseen has the domains whose cursor in memory has passed exceptions that reader lacks.
	unseen := map[string]uint64{}
	// An attempt checks the lease after it has set takenThrough, so this must be read before the lock.
	hasLeaseEnded := !message.leaseEnd.IsZero() && q.options.ExpiryClock.Now().After(message.leaseEnd.Add(time.Millisecond))
	q.mutex.Lock()
	message.visitDomains(ticket.Sequence, func(domain string, lastSequence uint64) {
		isPending, isSkipped := lastSequence > q.lastSequence || resending[domain], skipped[domain]
		var position api.Position
		if d := q.destinations[domain]; d != nil {
			s := &d.streams[message.kind]
			// What no attempt has taken within its lease is never sent, although a destination that is down keeps it queued.
			isSkipped = isSkipped || hasLeaseEnded && s.hasPending() && ticket.Sequence > max(s.cursor, s.takenThrough, q.loadedSequence)
			if isPending = isPending || s.hasPending() && lastSequence > s.cursor; !isPending && !isSkipped && s.settleVersion > readerVersion &&
				(s.previousSettleVersion > readerVersion || lastSequence > s.settledCursor) {
				unseen[domain] = lastSequence
			}
			if needsPositions {
				position = s.confirmations.findPosition(ticket.Sequence, message.getLastSequence(domain, lastSequence))
			}
		}
		if isSkipped {
			progress.Skipped = append(progress.Skipped, domain)
		} else if isPending {
			progress.Pending = append(progress.Pending, domain)
		} else if needsPositions {
			progress.Positions[domain] = position
		}
	})
	q.mutex.Unlock()
	for domain, lastSequence := range unseen {
		row, err := loadStreamRow(reader, domain, message.kind)
		if err != nil {
			return Progress{}, err
		} else if lastSequence > row.cursor {
			progress.Pending = append(progress.Pending, domain)
			delete(progress.Positions, domain)
		}
	}
	slices.Sort(progress.Pending)
	return progress, nil
}

// listExceptions fills progress.Exceptions. It returns the domains that were skipped, and
// those to which a slice is being sent again as a whole message.
func (m *trackedMessage) listExceptions(progress *Progress) (skipped, resending map[string]bool) {
	if m.exceptions == nil {
		return nil, nil
	}
	skipped, resending, progress.Exceptions = map[string]bool{}, map[string]bool{}, map[address.Address]envelope.Result{}
	for domain, rows := range m.exceptions {
		for _, row := range rows {
			skipped[domain] = skipped[domain] || row.isSkipped
			for local, result := range row.results {
				if result.Code == envelope.CodeSendWhole {
					resending[domain] = true
				} else {
					progress.Exceptions[address.Address(local+"@"+domain)] = result
				}
			}
		}
	}
	return skipped, resending
}
