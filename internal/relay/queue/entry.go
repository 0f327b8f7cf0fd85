package queue

import (
	"bytes"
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

const entryVersion = 1

// entry is one row: a message and its pending recipients in one domain. It
// holds one reference to the blob dataID.
type entry struct {
	key store.Key

	domain    string
	class     envelope.Class
	createdAt time.Time
	// retryAt is zero in tableReady.
	retryAt       time.Time
	deferralCount int
	delayReported bool

	from             address.Address
	recipients       []address.Address
	dataID           store.BlobID
	size             int
	origin           Origin
	sourceDomain     string
	deduplicationKey []byte
}

func buildReadyPrefix(domain string, class envelope.Class) store.Key {
	return store.NewKey(tableReady).AppendString(domain).AppendByte(byte(class))
}

func (e *entry) isReady() bool { return e.retryAt.IsZero() }

func (e *entry) buildKey(id uint64) store.Key {
	if e.isReady() {
		return buildReadyPrefix(e.domain, e.class).AppendTime(e.createdAt).AppendUint64(id)
	}
	return store.NewKey(tableRetry).AppendTime(e.retryAt).AppendUint64(id)
}

func (e *entry) encode() []byte {
	row := store.NewEncoder(entryVersion).
		PutString(e.domain).PutUint(uint64(e.class)).PutTime(e.createdAt).
		PutTime(e.retryAt).PutUint(uint64(e.deferralCount)).PutBool(e.delayReported).
		PutString(e.from.String()).PutUint(uint64(e.dataID)).PutUint(uint64(e.size)).
		PutUint(uint64(e.origin.Kind)).PutBytes(e.origin.Reference).
		PutString(e.sourceDomain).PutBytes(e.deduplicationKey).
		PutUint(uint64(len(e.recipients)))
	for _, recipient := range e.recipients {
		row.PutString(recipient.Local())
	}
	return row.Bytes()
}

func decodeEntry(key, value []byte) (*entry, error) {
	row := store.NewDecoder(value, entryVersion)
	e := &entry{
		key:    bytes.Clone(key),
		domain: row.ReadString(), class: envelope.Class(row.ReadUint()), createdAt: row.ReadTime(),
		retryAt: row.ReadTime(), deferralCount: int(row.ReadUint()), delayReported: row.ReadBool(),
		from: address.Address(row.ReadString()), dataID: store.BlobID(row.ReadUint()), size: int(row.ReadUint()),
		origin:       Origin{Kind: Kind(row.ReadUint()), Reference: row.ReadBytes()},
		sourceDomain: row.ReadString(), deduplicationKey: row.ReadBytes(),
	}
	e.recipients = make([]address.Address, row.ReadCount())
	for index := range e.recipients {
		e.recipients[index] = address.Address(row.ReadString() + "@" + e.domain)
	}
	if err := row.Finish(); err != nil {
		return nil, fmt.Errorf("decode queue entry: %w", err)
	}
	if e.class >= classCount {
		return nil, fmt.Errorf("queue entry has unknown class %d", e.class)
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

func (e *entry) toEnvelope(data []byte) envelope.Envelope {
	return envelope.Envelope{
		From: e.from, Recipients: e.recipients, Class: e.class, Data: data,
		SourceDomain: e.sourceDomain, DeduplicationKey: e.deduplicationKey,
	}
}

// applyResults keeps only the deferred recipients in e, and returns what to
// report. attemptedAt is the start of the attempt, so that a message is never
// refused on the evidence of an attempt from before its Lifetime ended.
func (e *entry) applyResults(results []envelope.Result, attemptedAt time.Time) []Outcome {
	age := attemptedAt.Sub(e.createdAt)
	becomesDelayed := age >= DelayThreshold && !e.delayReported
	outcomes := make([]Outcome, len(e.recipients))
	var deferred []address.Address
	for index, recipient := range e.recipients {
		outcome := Outcome{Recipient: recipient, Result: results[index]}
		switch {
		case outcome.Result.Status != envelope.Deferred:
		case age >= Lifetime:
			outcome.Result = envelope.NewResult(554, "5.4.7 delivery time expired; last error: "+outcome.Result.Reason)
		default:
			outcome.Delayed = becomesDelayed
			deferred = append(deferred, recipient)
		}
		outcomes[index] = outcome
	}
	e.recipients, e.delayReported = deferred, e.delayReported || becomesDelayed
	return outcomes
}

// scheduleRetry sets the time of the next attempt after a deferral.
func (e *entry) scheduleRetry(now time.Time) {
	backoff := clock.Backoff{Initial: 5 * time.Second, Max: 10 * time.Minute}
	e.retryAt = now.Add(backoff.Delay(e.deferralCount))
	e.deferralCount++
	if !e.delayReported {
		e.retryAt = clock.Earliest(e.retryAt, e.createdAt.Add(DelayThreshold))
	}
}
