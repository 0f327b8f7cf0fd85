package outbox

import (
	"maps"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// maxReasonBytes bounds the text that a destination can make the relay store.
const maxReasonBytes = 200

// countOutcomes returns the effect of outcomes on the counters. The queue has the
// pending recipients, so a delivery changes nothing else and leaves no address.
func countOutcomes(outcomes []queue.Outcome) (delta Progress) {
	for _, outcome := range outcomes {
		if outcome.WasDeferred {
			delta.Deferred--
		}
		switch outcome.Result.Status {
		case envelope.Delivered:
			delta.Delivered++
		case envelope.Refused:
			delta.Refused++
		default:
			delta.Deferred++
		}
	}
	return delta
}

// recordFailures updates the lists of deferred and refused addresses.
func recordFailures(tx *store.Tx, announcement identifier, outcomes []queue.Outcome) error {
	byDomain := map[string][]queue.Outcome{}
	for _, outcome := range outcomes {
		if outcome.WasDeferred || outcome.Result.Status != envelope.Delivered {
			byDomain[outcome.Recipient.Domain()] = append(byDomain[outcome.Recipient.Domain()], outcome)
		}
	}
	for domain, changes := range byDomain {
		key := announcement.buildKey(tableFailures).AppendString(domain)
		failures := map[address.Address]api.UndeliveredRecipient{}
		value, found, err := tx.Get(key)
		if found {
			err = decodeFailures(value, func(failure api.UndeliveredRecipient) { failures[failure.Address] = failure })
		}
		if err != nil {
			return err
		}
		for _, change := range changes {
			reason := strings.ToValidUTF8(change.Result.Reason[:min(len(change.Result.Reason), maxReasonBytes)], "")
			failures[change.Recipient] = api.UndeliveredRecipient{Address: change.Recipient, Refused: change.Result.Status == envelope.Refused, Reason: reason}
			if change.Result.Status == envelope.Delivered {
				delete(failures, change.Recipient)
			}
		}
		if len(failures) == 0 {
			tx.Delete(key)
		} else {
			tx.Set(key, encodeFailures(failures))
		}
	}
	return nil
}

// encodeFailures stores a reason only where it differs from the previous one.
func encodeFailures(failures map[address.Address]api.UndeliveredRecipient) []byte {
	row := store.NewEncoder(rowVersion).PutUint(uint64(len(failures)))
	var previousReason string
	for _, recipient := range slices.Sorted(maps.Keys(failures)) {
		failure := failures[recipient]
		row.PutString(recipient.String()).PutBool(failure.Refused).PutBool(failure.Reason != previousReason)
		if failure.Reason != previousReason {
			previousReason = failure.Reason
			row.PutString(failure.Reason)
		}
	}
	return row.Bytes()
}

func decodeFailures(value []byte, visit func(api.UndeliveredRecipient)) error {
	row := store.NewDecoder(value, rowVersion)
	var failure api.UndeliveredRecipient
	for range row.ReadCount() {
		failure.Address, failure.Refused = address.Address(row.ReadString()), row.ReadBool()
		if row.ReadBool() {
			failure.Reason = row.ReadString()
		}
		visit(failure)
	}
	return row.Finish()
}

func listFailures(reader store.Reader, announcement identifier) (failures []api.UndeliveredRecipient, err error) {
	prefix := announcement.buildKey(tableFailures)
	err = reader.Scan(prefix, prefix.End(), func(_, value []byte) (bool, error) {
		return true, decodeFailures(value, func(failure api.UndeliveredRecipient) { failures = append(failures, failure) })
	})
	return failures, err
}

func eraseFailures(tx *store.Tx, announcement identifier) error {
	prefix := announcement.buildKey(tableFailures)
	return tx.Scan(prefix, prefix.End(), func(key, _ []byte) (bool, error) {
		tx.Delete(key)
		return true, nil
	})
}
