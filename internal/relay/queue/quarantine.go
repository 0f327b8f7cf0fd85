package queue

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// The recipients of a log entry are in its blob, so an entry with a damaged blob can be in no
// window. In tableQuarantine it keeps the blob, which the store reports until the operator gives it up.

func buildQuarantineKey(sequence uint64) store.Key {
	return store.NewKey(tableQuarantine).AppendUint64(sequence)
}

// quarantineLogRow must precede any concurrent use of q.
func (q *Queue) quarantineLogRow(tx *store.Tx, e *entry) error {
	sequence := e.item.sequence
	tx.OnCommit(func() { q.quarantinedCount++ })
	q.recordStoredCursors(tx, sequence)
	value, _, err := tx.Get(buildLogKey(sequence))
	tx.Set(buildQuarantineKey(sequence), slices.Clone(value))
	tx.Delete(buildLogKey(sequence))
	return err
}

// runQuarantine reads the quarantined entries with a backoff, until none is left or ctx ends.
func (q *Queue) runQuarantine(ctx context.Context) {
	for attemptCount := 0; ; attemptCount++ {
		var sequences []uint64
		err := q.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
			sequences, err = listQuarantined(reader)
			return err
		})
		if err == nil && len(sequences) == 0 {
			return
		}
		for _, sequence := range sequences {
			err = errors.Join(err, q.retryQuarantined(ctx, sequence))
		}
		if err != nil {
			q.logStoreError(ctx, err)
		}
		if q.options.ExpiryClock.Sleep(ctx, clock.Backoff{Initial: time.Second, Max: time.Minute}.Delay(attemptCount)) != nil {
			return
		}
	}
}

// retryQuarantined appends an entry to the log if it is readable, and deletes it if it has been given up.
func (q *Queue) retryQuarantined(ctx context.Context, sequence uint64) error {
	var e *entry
	var blob store.BlobID
	readErr := q.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		value, _, err := reader.Get(buildQuarantineKey(sequence))
		if err == nil {
			e, blob, err = q.decodeLogRow(slices.Clone(value), reader.GetBlob)
		}
		return err
	})
	switch {
	case readErr == nil || errors.Is(readErr, store.ErrBlobAbandoned) || errors.Is(readErr, store.ErrBlobNotFound):
	case isDamage(readErr):
		return nil
	default:
		return readErr
	}
	return q.options.Store.Update(ctx, func(tx *store.Tx) (err error) {
		// This follows the hook of appendToLog, so that Stats always counts the entry.
		defer tx.OnCommit(func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.quarantinedCount--
		})
		tx.Delete(buildQuarantineKey(sequence))
		purgedDomains, err := takePurgedDomains(tx, sequence)
		if err == nil && readErr == nil {
			e.terms.IsTracked = false // Its receipt is gone.
			// A drain has yet to hear of the result, and sends again after a refusal.
			if e.terms.Origin.Kind == KindSubmission {
				err = dropSettledSections(tx, e, sequence, purgedDomains)
			}
			err = errors.Join(err, q.refuseSections(tx, e, purgedDomains))
		} else if err == nil && e.terms.Origin.Kind == KindDrain { // A submitter asks by ID instead.
			err = q.reportOutcomes(tx, e, envelope.Envelope{Recipients: []address.Address{""}}, []envelope.Result{NewDamageResult(store.ErrBlobLost)}, deferralNone)
		}
		if err := errors.Join(err, deleteProgress(tx, sequence)); err != nil {
			return err
		} else if readErr != nil || len(e.sections) == 0 {
			return errors.Join(releaseBlob(tx, blob), e.releaseBody(tx))
		}
		if e.Ticket, err = q.allocateTickets(tx, 1); err != nil {
			return err
		}
		// It continues as a new message.
		e.FirstTicket, e.sectionSequence, e.isSplit, e.queuedAt = e.Ticket, 0, false, q.options.ExpiryClock.Now()
		return errors.Join(q.appendToLog(tx, e), releaseBlob(tx, blob))
	})
}

// purgeProbeTimeout is in real time.
const purgeProbeTimeout = 5 * time.Second

func buildPurgePrefix(sequence uint64) store.Key {
	return store.NewKey(tableQuarantinePurges).AppendUint64(sequence)
}

// purgeQuarantined notes domain for each quarantined entry, whose recipients are unknown.
func (q *Queue) purgeQuarantined(ctx context.Context, domain string) error {
	q.mutex.Lock()
	needsMarks := q.quarantinedCount > 0 && domain != q.options.Domain
	q.mutex.Unlock()
	markCtx, cancel := context.WithTimeout(ctx, purgeProbeTimeout)
	defer cancel()
	for kind := Stream(0); needsMarks && kind < StreamCount; kind++ {
		needsMarks = q.recordRemoteMark(markCtx, domain, kind) == nil // Without an answer, the mail counts as undelivered.
	}
	return q.options.Store.Update(ctx, func(tx *store.Tx) error {
		sequences, err := listQuarantined(tx)
		for _, sequence := range sequences {
			tx.Set(buildPurgePrefix(sequence).AppendString(domain), []byte{rowVersion})
		}
		return err
	})
}

// takePurgedDomains deletes and returns what purgeQuarantined has noted for sequence.
func takePurgedDomains(tx *store.Tx, sequence uint64) (domains []string, err error) {
	prefix := buildPurgePrefix(sequence)
	err = tx.Scan(prefix, prefix.End(), func(key, _ []byte) (bool, error) {
		fields := store.NewKeyDecoder(key)
		fields.ReadUint64()
		domains = append(domains, fields.ReadString())
		return true, nil
	})
	for _, domain := range domains {
		tx.Delete(buildPurgePrefix(sequence).AppendString(domain))
	}
	return domains, err
}

// refuseSections removes the sections for purgedDomains from e, and reports their refusal.
func (q *Queue) refuseSections(tx *store.Tx, e *entry, purgedDomains []string) (err error) {
	e.sections = slices.DeleteFunc(e.sections, func(each section) bool {
		if !slices.Contains(purgedDomains, string(each.domain)) {
			return false
		}
		message := each.toMessage().Unpack(string(each.domain))
		results := slices.Repeat([]envelope.Result{envelope.NewResult(554, reasonPurged)}, len(message.Recipients))
		err = errors.Join(err, q.recordResults(tx, e, message, results, e.createdAt))
		return true
	})
	return err
}

func listQuarantined(reader store.Reader) (sequences []uint64, err error) {
	err = scanTable(reader, tableQuarantine, func(key *store.KeyDecoder, _ []byte) error {
		sequences = append(sequences, key.ReadUint64())
		return nil
	})
	return sequences, err
}
