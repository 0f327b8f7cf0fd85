package queue

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

// The delivery index says what has become of the submissions that have IDs. The usual one, which a
// relay confirms from the window, is indexed only in memory. A delivery gets a row in tableDeliveries
// when it leaves the window unsent, is deferred or refused, or is accepted without a mark.

const (
	// recentLifetime is how long after a submission the reply to its batch answers a query.
	recentLifetime = time.Minute
	// maxRecentGrowth is the number of deliveries after which the older of them are dropped early.
	maxRecentGrowth = 1 << 16
	// handoverLifetime is how long a handover is kept. Any other row lasts for timing.ReceiptLifetime.
	handoverLifetime = api.FetchedIndexWeeks * api.Week
	// maxReasonBytes bounds the text that a destination can make the relay store.
	maxReasonBytes = 200
)

// deliveryKey is a hash of the owner, followed by one of the ID and the address. It shows no
// recipient to somebody who lacks the ID.
type deliveryKey [16]byte

// keyHasher computes the keys of one owner.
type keyHasher struct {
	key    deliveryKey
	buffer []byte
}

func newKeyHasher(owner address.Address) *keyHasher {
	digest := sha256.Sum256([]byte(owner))
	return &keyHasher{key: deliveryKey(digest[:])}
}

func computeKey[Text ~string | ~[]byte](h *keyHasher, id api.DeliveryID, local, domain Text) deliveryKey {
	h.buffer = append(append(append(append(h.buffer[:0], id[:]...), local...), '@'), domain...)
	digest := sha256.Sum256(h.buffer)
	copy(h.key[len(h.key)/2:], digest[:])
	return h.key
}

func (k deliveryKey) buildRowKey() store.Key { return append(store.NewKey(tableDeliveries), k[:]...) }

// iterateKeys yields the key of each recipient who has an ID, if s is from a submission.
func (s *section) iterateKeys(yield func(deliveryKey) bool) {
	if s.entry.terms.Origin.Kind != KindSubmission {
		return
	}
	hasher, packed := newKeyHasher(s.entry.terms.Owner), s.packed
	for range s.count {
		recipient, _ := CutRecipient(&packed, s.entry.IsSliced)
		if !recipient.ID.IsZero() && !yield(computeKey(hasher, recipient.ID, recipient.Local, s.domain)) {
			return
		}
	}
}

// recentDelivery is the latest section with a delivery that has entered a window.
type recentDelivery struct {
	sequence uint64
	// createdAt is in Unix seconds, on the expiry clock.
	createdAt uint32
	kind      Stream
}

// recentDeliveries has two generations, of which current has at least the sections that are pending in a
// window. Its methods require Queue.mutex.
type recentDeliveries struct {
	current, previous map[deliveryKey]recentDelivery
	// current is replaced once it has maxCount elements, or at expiresAt.
	maxCount  int
	expiresAt time.Time
}

func (r *recentDeliveries) addSection(added *section) {
	e := added.entry
	for key := range added.iterateKeys {
		r.current[key] = recentDelivery{e.Ticket.Sequence, uint32(e.createdAt.Unix()), e.getStream()}
	}
}

func (r *recentDeliveries) find(key deliveryKey) recentDelivery {
	if recent, found := r.current[key]; found {
		return recent
	}
	return r.previous[key]
}

// rotateRecent drops the older generation if that is due. The caller holds q.mutex.
func (q *Queue) rotateRecent(now time.Time) {
	r := &q.recent
	if len(r.current) < r.maxCount && now.Before(r.expiresAt) {
		return
	}
	r.previous, r.current = r.current, map[deliveryKey]recentDelivery{}
	for kind := range q.windows {
		for _, item := range q.windows[kind].items {
			if item.entry != nil && item.entry.terms.Origin.Kind == KindSubmission {
				for each := range item.iteratePending {
					r.addSection(each)
				}
			}
		}
	}
	r.maxCount, r.expiresAt = 2*len(r.current)+maxRecentGrowth, now.Add(recentLifetime)
}

// deliveryRow is a row of tableDeliveries.
type deliveryRow struct {
	// sequence is that of the section. A row is never replaced by one of an earlier section.
	sequence uint64
	kind     Stream
	// isInStream is true if the section was still to be sent. The cursor then says whether it has been.
	isInStream bool
	// result is the last reply, and is Delivered for a handover. Without one, its Code is 0.
	result  envelope.Result
	savedAt time.Time
}

func (r deliveryRow) encode() []byte {
	reason := ""
	if r.result.Status != envelope.Delivered {
		reason = truncateReason(r.result.Reason)
	}
	return store.NewEncoder(rowVersion).PutUint(r.sequence).PutUint(uint64(r.kind)).PutBool(r.isInStream).
		PutUint(uint64(r.result.Code)).PutString(reason).PutTime(r.savedAt).Bytes()
}

func truncateReason(reason string) string {
	return strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
}

func decodeDeliveryRow(value []byte) (deliveryRow, error) {
	row := store.NewDecoder(value, rowVersion)
	decoded := deliveryRow{row.ReadUint(), Stream(row.ReadUint()) % StreamCount, row.ReadBool(), envelope.NewResult(int(row.ReadUint()), row.ReadString()), row.ReadTime()}
	if err := row.Finish(); err != nil {
		return deliveryRow{}, fmt.Errorf("decode delivery row: %w", err)
	}
	return decoded, nil
}

// loadDeliveryRow returns one with the sequence 0 if there is none.
func loadDeliveryRow(reader store.Reader, key deliveryKey) (deliveryRow, error) {
	value, found, err := reader.Get(key.buildRowKey())
	if err != nil || !found {
		return deliveryRow{}, err
	}
	return decodeDeliveryRow(value)
}

// indexPending records that a section is in its stream, for the time after it has left the window.
func (q *Queue) indexPending(tx *store.Tx, pending *section) error {
	for key := range pending.iterateKeys {
		row, err := loadDeliveryRow(tx.BypassCache(), key)
		if err != nil {
			return err
		} else if row.sequence >= pending.getSequence() { // The attempt that is sending it may have recorded a result.
			continue
		}
		if !pending.entry.isRetry() {
			row.result = envelope.Result{}
		}
		tx.Set(key.buildRowKey(), deliveryRow{pending.getSequence(), pending.entry.getStream(), true, row.result, q.options.ExpiryClock.Now()}.encode())
	}
	return nil
}

// needsHandovers reports whether a device may ask about e: it is a submission or a holder's update.
func (e *entry) needsHandovers() bool {
	return e.terms.Origin.Kind == KindSubmission || !e.terms.NotAfter.IsZero()
}

func isDelivered(result envelope.Result) bool { return result.Status == envelope.Delivered }

func isException(result envelope.Result) bool { return !isDelivered(result) }

// indexResults records the results that isIndexed accepts. A delivered one is a handover.
func (q *Queue) indexResults(tx *store.Tx, e *entry, message envelope.Envelope, results []envelope.Result, isIndexed func(envelope.Result) bool) error {
	if message.DeliveryIDs == nil || !slices.ContainsFunc(results, isIndexed) {
		return nil
	}
	hasher := newKeyHasher(e.terms.Owner)
	for index, result := range results {
		if message.DeliveryIDs[index].IsZero() || !isIndexed(result) {
			continue
		}
		key := computeKey(hasher, message.DeliveryIDs[index], message.Recipients[index].Local(), message.Recipients[index].Domain())
		row, err := loadDeliveryRow(tx.BypassCache(), key)
		if err != nil {
			return err
		} else if row.sequence <= e.Ticket.Sequence {
			tx.Set(key.buildRowKey(), deliveryRow{e.Ticket.Sequence, e.getStream(), false, result, q.options.ExpiryClock.Now()}.encode())
		}
	}
	return nil
}

// DeliveryState is what the queue knows about one ID at one address. The zero value is nothing.
type DeliveryState struct {
	// IsQueued is true if the queue will send it, or is sending it.
	IsQueued bool
	// IsHandedOver is true if a server without marks has accepted it.
	IsHandedOver bool
	// Position, unless zero, is where a relay has stored it, within the last minute.
	Position api.Position
	// Failure is the deferral or refusal that was its last reply, or else has the Code 0.
	Failure envelope.Result
}

// FindDeliveries returns the state of each ID of queries, among the mail of owner. A delivery that
// was submitted before the call and is not queued has reached its destination or been refused.
func (q *Queue) FindDeliveries(ctx context.Context, owner address.Address, queries []api.DeliveryQuery) ([][]DeliveryState, error) {
	// lookup has what was in memory. That is read first, because a commit precedes each move of a
	// cursor past an exception, and each removal from a window.
	type lookup struct {
		key    deliveryKey
		recent recentDelivery
		// position is that of recent, if it is confirmed.
		position api.Position
	}
	hasher, now := newKeyHasher(owner), q.options.ExpiryClock.Now()
	lookups, cursors := make([][]lookup, len(queries)), make([][StreamCount]uint64, len(queries))
	for index, query := range queries {
		lookups[index] = make([]lookup, len(query.IDs))
		for idIndex, id := range query.IDs {
			lookups[index][idIndex].key = computeKey(hasher, id, query.Address.Local(), query.Address.Domain())
		}
		q.mutex.Lock()
		d := q.destinations[query.Address.Domain()]
		for kind := range StreamCount {
			if cursors[index][kind] = q.lastSequence; d != nil && d.streams[kind].hasPending() {
				cursors[index][kind] = d.streams[kind].cursor
			}
		}
		for idIndex := range lookups[index] {
			each := &lookups[index][idIndex]
			if each.recent = q.recent.find(each.key); d != nil && now.Sub(time.Unix(int64(each.recent.createdAt), 0)) < recentLifetime {
				each.position = d.streams[each.recent.kind].confirmations.findPosition(each.recent.sequence, each.recent.sequence)
			}
		}
		q.mutex.Unlock()
	}
	states := make([][]DeliveryState, len(queries))
	return states, q.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		for index := range lookups {
			states[index] = make([]DeliveryState, len(lookups[index]))
			for idIndex, each := range lookups[index] {
				row, err := loadDeliveryRow(reader, each.key)
				if err != nil {
					return err
				}
				state := &states[index][idIndex]
				switch {
				case each.recent.sequence > row.sequence:
					state.IsQueued, state.Position = each.recent.sequence > cursors[index][each.recent.kind], each.position
				case row.isInStream:
					if state.IsQueued = row.sequence > cursors[index][row.kind]; state.IsQueued {
						state.Failure = row.result
					}
				case row.result.Status == envelope.Delivered:
					state.IsHandedOver = true
				case row.sequence > 0:
					state.IsQueued, state.Failure = row.result.Status == envelope.Deferred, row.result
				}
			}
		}
		return nil
	})
}

// deleteExpiredDeliveries scans tableDeliveries, a page at a time.
func (q *Queue) deleteExpiredDeliveries(ctx context.Context) error {
	now := q.options.ExpiryClock.Now()
	return q.deleteRowsIf(ctx, tableDeliveries, func(value []byte) bool {
		row, _ := decodeDeliveryRow(value) // An invalid row has the zero time.
		age := now.Sub(row.savedAt)
		return age > handoverLifetime || age > timing.ReceiptLifetime && row.result.Status != envelope.Delivered
	})
}

// deleteRowsIf deletes each row of table whose value isExpired accepts.
func (q *Queue) deleteRowsIf(ctx context.Context, table store.Table, isExpired func(value []byte) bool) error {
	const maxPageRows = 16 * maxPageEntries
	for lower := store.NewKey(table); lower != nil; {
		var expired []store.Key
		var next store.Key
		err := q.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
			rowCount := 0
			return reader.Scan(lower, store.NewKey(table).End(), func(key, value []byte) (bool, error) {
				if rowCount++; rowCount > maxPageRows || len(expired) == maxPageEntries {
					next = slices.Clone(key)
				} else if isExpired(value) {
					expired = append(expired, slices.Clone(key))
				}
				return next == nil, nil
			})
		})
		if lower = next; err == nil && len(expired) > 0 {
			err = q.commitPage(ctx, func(tx *store.Tx) error {
				for _, key := range expired {
					if value, found, err := tx.BypassCache().Get(key); err != nil {
						return err
					} else if found && isExpired(value) {
						tx.Delete(key)
					}
				}
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
