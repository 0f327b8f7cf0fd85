package queue

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const (
	// tableReady has the entries to send as soon as their destination is
	// reachable, keyed by domain, class, creation time and ID.
	tableReady = store.TableQueue + iota
	// tableRetry has the entries that a reachable destination deferred, keyed
	// by retry time and ID.
	tableRetry
)

const entryVersion = 2

// entry is one row: a message and its pending recipients in one domain. It
// holds one reference to the blob dataID.
type entry struct {
	key store.Key
	// id is the last field of key. IDs grow in commit order.
	id uint64
	// Envelope has the pending recipients. Its Data, which is not part of the
	// row, may be nil.
	envelope.Envelope

	domain    string
	createdAt time.Time
	dataID    store.BlobID
	size      int
	origin    Origin
	// retryAt is zero in tableReady.
	retryAt    time.Time
	retryCount int
	reported   progress
	// readAt is Batch.ReadAt, and is not stored.
	readAt time.Time
}

// progress is the worst news that the origin has had of an entry's recipients.
type progress byte

const (
	progressNone progress = iota
	progressDeferred
	progressDelayed
)

func buildReadyPrefix(domain string, class envelope.Class) store.Key {
	return store.NewKey(tableReady).AppendString(domain).AppendByte(byte(class))
}

func (e *entry) isReady() bool { return e.retryAt.IsZero() }

func (e *entry) lacksData() bool { return e.Data == nil }

func (e *entry) buildKey() store.Key {
	if e.isReady() {
		return buildReadyPrefix(e.domain, e.Class).AppendTime(e.createdAt).AppendUint64(e.id)
	}
	return store.NewKey(tableRetry).AppendTime(e.retryAt).AppendUint64(e.id)
}

func (e *entry) encode() []byte {
	row := store.NewEncoder(entryVersion).Grow(e.CountBytes() - len(e.Data) + 2*len(e.Recipients) + 192).
		PutString(e.domain).PutTime(e.createdAt).PutUint(uint64(e.dataID)).PutUint(uint64(e.size)).
		PutUint(uint64(e.origin.Kind)).PutBytes(e.origin.Reference).
		PutTime(e.retryAt).PutUint(uint64(e.retryCount)).PutUint(uint64(e.reported)).
		PutString(e.From.String()).PutUint(uint64(e.Class)).PutBool(e.IsForwarded).
		PutString(e.SourceDomain).PutBytes(e.DeduplicationKey).
		PutBool(e.IsSliced()).PutUint(uint64(len(e.Recipients)))
	for index, recipient := range e.Recipients {
		if row.PutString(recipient.String()); e.IsSliced() {
			row.PutBytes(e.KeyPackets[index])
		}
	}
	return row.Bytes()
}

func decodeEntry(key, value []byte) (*entry, error) {
	row := store.NewDecoder(value, entryVersion)
	e := &entry{
		key:    bytes.Clone(key),
		domain: row.ReadString(), createdAt: row.ReadTime(), dataID: store.BlobID(row.ReadUint()), size: int(row.ReadUint()),
		origin:  Origin{Kind: Kind(row.ReadUint()), Reference: row.ReadBytes()},
		retryAt: row.ReadTime(), retryCount: int(row.ReadUint()), reported: progress(row.ReadUint()),
		Envelope: envelope.Envelope{
			From: address.Address(row.ReadString()), Class: envelope.Class(row.ReadUint()), IsForwarded: row.ReadBool(),
			SourceDomain: row.ReadString(), DeduplicationKey: row.ReadBytes(),
		},
	}
	isSliced := row.ReadBool()
	if e.Recipients = make([]address.Address, row.ReadCount()); isSliced {
		e.KeyPackets = make([][]byte, len(e.Recipients))
	}
	for index := range e.Recipients {
		if e.Recipients[index] = address.Address(row.ReadString()); isSliced {
			e.KeyPackets[index] = row.ReadBytes()
		}
	}
	if err := row.Finish(); err != nil {
		return nil, fmt.Errorf("decode queue entry: %w", err)
	}
	if len(key) >= 8 {
		e.id = binary.BigEndian.Uint64(key[len(key)-8:])
	}
	if e.Class >= classCount {
		return nil, fmt.Errorf("queue entry has unknown class %d", e.Class)
	}
	return e, nil
}

// scanEntries visits the entries in [lower, upper) until visit returns false.
func scanEntries(reader store.Reader, lower, upper store.Key, visit func(*entry) bool) error {
	return reader.Scan(lower, upper, func(key, value []byte) (bool, error) {
		e, err := decodeEntry(key, value)
		return err == nil && visit(e), err
	})
}

// applyResults keeps only the deferred recipients in e, and returns what to
// report. attemptedAt is the start of the attempt, so that a message is never
// refused on the evidence of an attempt from before its Lifetime ended.
func (e *entry) applyResults(results []envelope.Result, attemptedAt time.Time) []Outcome {
	age := attemptedAt.Sub(e.createdAt)
	reached := progressDeferred
	if age >= DelayThreshold {
		reached = progressDelayed
	}
	outcomes := make([]Outcome, len(e.Recipients))
	var deferred []int
	for index, recipient := range e.Recipients {
		outcome := Outcome{Recipient: recipient, Result: results[index], WasDeferred: e.reported != progressNone}
		switch {
		case outcome.Result.Status != envelope.Deferred:
		case age >= Lifetime:
			outcome.Result = envelope.NewResult(554, "5.4.7 delivery time expired; last error: "+outcome.Result.Reason)
		default:
			outcome.Delayed = reached == progressDelayed && e.reported != progressDelayed
			deferred = append(deferred, index)
		}
		outcomes[index] = outcome
	}
	e.Envelope, e.reported = e.SelectRecipients(deferred...), max(e.reported, reached)
	return outcomes
}

// scheduleRetry sets the time of the next attempt after a deferral.
func (e *entry) scheduleRetry(now time.Time) {
	backoff := clock.Backoff{Initial: 5 * time.Second, Max: 10 * time.Minute}
	e.retryAt = now.Add(backoff.Delay(e.retryCount))
	e.retryCount++
	if e.reported != progressDelayed {
		e.retryAt = clock.Earliest(e.retryAt, e.createdAt.Add(DelayThreshold))
	}
}
