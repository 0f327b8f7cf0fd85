package federation

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

const (
	// tableRecentBatches has one recentBatches row per sending relay.
	tableRecentBatches = store.TableFederation
	recentVersion      = 2
	// recentBatchCount leaves room for other mail to overtake a retry.
	recentBatchCount = 4
)

// recentBatches recognizes the retries of one sender's sliced updates.
//
// A sender has one update batch in flight, and retries oldest first, so only its
// latest batches can come again. They are recognized by content, not by a
// sequence number: a relay that is restored from an old disk reuses numbers, but
// new mail never has the content of old mail.
type recentBatches struct {
	key store.Key
	// batches is ordered newest first. Its first element is the current batch.
	batches [][]recentMessage
	// hasNewMessage is true if the current batch is more than a retry.
	hasNewMessage bool
	// readAt is fieldReadAt of the latest batch.
	readAt uint64
}

type recentMessage struct {
	fingerprint uint64
	// undelivered has the indexes of the recipients that lack the message.
	undelivered []int
}

// computeFingerprints hashes each sliced update. 64 bits suffice, because a
// fingerprint is compared with a few thousand others, whose recipients and key
// packets an attacker does not know.
func computeFingerprints(messages []envelope.Envelope) []uint64 {
	fingerprints := make([]uint64, len(messages))
	hash := sha256.New()
	var buffer []byte
	for messageIndex, message := range messages {
		if !message.IsSliced() {
			continue
		}
		hash.Reset()
		hash.Write(message.Data)
		for index, recipient := range message.Recipients {
			buffer = append(append(buffer[:0], recipient...), message.KeyPackets[index]...)
			hash.Write(buffer)
		}
		buffer = hash.Sum(buffer[:0])
		fingerprints[messageIndex] = binary.BigEndian.Uint64(buffer)
	}
	return fingerprints
}

func loadRecentBatches(reader store.Reader, sender string) (*recentBatches, error) {
	recent := &recentBatches{key: store.NewKey(tableRecentBatches).AppendString(sender), batches: make([][]recentMessage, 1, recentBatchCount+1)}
	value, found, err := reader.Get(recent.key)
	if err != nil || !found {
		return recent, err
	}
	row := store.NewDecoder(value, recentVersion)
	recent.readAt = row.ReadUint()
	for range row.ReadCount() {
		messages := make([]recentMessage, row.ReadCount())
		for index := range messages {
			messages[index].fingerprint = row.ReadUint()
			for range row.ReadCount() {
				messages[index].undelivered = append(messages[index].undelivered, int(row.ReadUint()))
			}
		}
		recent.batches = append(recent.batches, messages)
	}
	if err := row.Finish(); err != nil {
		return nil, fmt.Errorf("read recent batches: %w", err)
	}
	return recent, nil
}

func (r *recentBatches) save(tx *store.Tx) {
	if !r.hasNewMessage && len(r.batches) > 1 {
		// A retry can come in many small batches, which must not displace its rest.
		r.batches[0], r.batches[1] = nil, append(r.batches[1], r.batches[0]...)
	}
	batches := slices.DeleteFunc(r.batches, func(messages []recentMessage) bool { return len(messages) == 0 })
	batches = batches[:min(len(batches), recentBatchCount)]
	row := store.NewEncoder(recentVersion).PutUint(r.readAt).PutUint(uint64(len(batches)))
	for _, messages := range batches {
		row.PutUint(uint64(len(messages)))
		for _, message := range messages {
			row.PutUint(message.fingerprint).PutUint(uint64(len(message.undelivered)))
			for _, index := range message.undelivered {
				row.PutUint(uint64(index))
			}
		}
	}
	tx.Set(r.key, row.Bytes())
}

// recordReadTime reports whether a batch is late: the sender read it before the
// previous one. Such a request was delayed, or comes from a replaced leader, and
// may repeat batches that are forgotten. Nobody retries it. A sender whose clock
// was set back does retry, and then succeeds.
func (r *recentBatches) recordReadTime(readAt uint64) (isLate bool) {
	if readAt != 0 {
		isLate, r.readAt = readAt < r.readAt, readAt
	}
	return isLate
}

// takeMessage removes and returns the record of an earlier attempt.
func (r *recentBatches) takeMessage(fingerprint uint64) (recentMessage, bool) {
	for batchIndex, messages := range r.batches {
		for index := range messages {
			if found := messages[index]; found.fingerprint == fingerprint {
				r.batches[batchIndex] = slices.Delete(messages, index, index+1)
				return found, true
			}
		}
	}
	return recentMessage{}, false
}

// deliverOnce delivers message to the recipients that no earlier attempt reached.
func (r *recentBatches) deliverOnce(tx *store.Tx, mailboxes queue.Mailboxes, message envelope.Envelope, fingerprint uint64) (results []envelope.Result, err error) {
	if earlier, isRetry := r.takeMessage(fingerprint); isRetry {
		results = repeatResult(message, 250, "2.0.0 delivered earlier")
		for index := range results {
			if slices.Contains(earlier.undelivered, index) {
				single, err := mailboxes.Deliver(tx, message.SelectRecipients(index))
				if err != nil {
					return nil, err
				}
				results[index] = single[0]
			}
		}
	} else {
		r.hasNewMessage = true
		if results, err = mailboxes.Deliver(tx, message); err != nil {
			return nil, err
		}
	}
	record := recentMessage{fingerprint: fingerprint}
	for index, result := range results {
		if result.Status != envelope.Delivered {
			record.undelivered = append(record.undelivered, index)
		}
	}
	r.batches[0] = append(r.batches[0], record)
	return results, nil
}
