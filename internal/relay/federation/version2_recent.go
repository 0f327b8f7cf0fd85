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
	recentVersion      = 3
	// recentBatchCount leaves room for the batches in flight, and for as many
	// again to overtake a retry.
	recentBatchCount = 2 * maxVersion2Batches
	// undeliveredPerMessage indexes count as a message, which bounds the row.
	undeliveredPerMessage = 8
)

// recentBatches recognizes the retries of one sender's sliced updates.
//
// A sender has few update batches in flight, and retries oldest first, so only its
// latest batches can come again. They are recognized by content, not by a
// sequence number: a relay that is restored from an old disk reuses numbers, but
// new mail never has the content of old mail.
type recentBatches struct {
	key store.Key
	// batches is ordered newest first, and does not have the current batch.
	batches []recentBatch
	// forgottenReadAt is the greatest readAt of the batches that were dropped.
	forgottenReadAt uint64
	// undelivered has the messages of the current batch that were seen before, by
	// fingerprint, with the indexes of the recipients that lack them.
	undelivered map[uint64][]int
}

type recentBatch struct {
	readAt uint64
	// initialCount includes the messages that a retry has moved to a newer batch.
	initialCount int
	messages     []recentMessage
}

type recentMessage struct {
	fingerprint uint64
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
	recent := &recentBatches{key: store.NewKey(tableRecentBatches).AppendString(sender)}
	value, found, err := reader.Get(recent.key)
	if err != nil || !found {
		return recent, err
	}
	row := store.NewDecoder(value, recentVersion)
	recent.forgottenReadAt = row.ReadUint()
	recent.batches = make([]recentBatch, row.ReadCount())
	for batchIndex := range recent.batches {
		stored := recentBatch{readAt: row.ReadUint(), initialCount: int(row.ReadUint()), messages: make([]recentMessage, row.ReadCount())}
		for index := range stored.messages {
			stored.messages[index].fingerprint = row.ReadUint()
			for range row.ReadCount() {
				stored.messages[index].undelivered = append(stored.messages[index].undelivered, int(row.ReadUint()))
			}
		}
		recent.batches[batchIndex] = stored
	}
	if err := row.Finish(); err != nil {
		return nil, fmt.Errorf("read recent batches: %w", err)
	}
	return recent, nil
}

func (r *recentBatches) save(tx *store.Tx) {
	const bytesPerBatch, bytesPerMessage = 16, 11
	byteCount := bytesPerBatch
	for _, stored := range r.batches {
		byteCount += bytesPerBatch + bytesPerMessage*len(stored.messages)
	}
	row := store.NewEncoder(recentVersion).Grow(byteCount).PutUint(r.forgottenReadAt).PutUint(uint64(len(r.batches)))
	for _, stored := range r.batches {
		row.PutUint(stored.readAt).PutUint(uint64(stored.initialCount)).PutUint(uint64(len(stored.messages)))
		for _, message := range stored.messages {
			row.PutUint(message.fingerprint).PutUint(uint64(len(message.undelivered)))
			for _, index := range message.undelivered {
				row.PutUint(uint64(index))
			}
		}
	}
	tx.Set(r.key, row.Bytes())
}

// checkLate reports whether the sender read received before a batch that is
// forgotten. Such a request was delayed, or comes from a replaced leader, and may
// repeat that batch. Nobody retries it. A sender whose clock was set back does
// retry, so a late retry clears the times, and the next one succeeds.
func (r *recentBatches) checkLate(received batch) (isLate bool) {
	isLate = received.readAt != 0 && received.readAt <= r.forgottenReadAt
	if isLate && received.isRetry {
		r.forgottenReadAt = 0
		for index := range r.batches {
			r.batches[index].readAt = 0
		}
	}
	return isLate
}

// takeEarlierAttempts moves the messages that have one of fingerprints to
// r.undelivered.
func (r *recentBatches) takeEarlierAttempts(fingerprints []uint64) {
	r.undelivered = make(map[uint64][]int, len(fingerprints))
	isCurrent := make(map[uint64]bool, len(fingerprints))
	for _, fingerprint := range fingerprints {
		isCurrent[fingerprint] = true
	}
	for index := range r.batches {
		r.batches[index].messages = slices.DeleteFunc(r.batches[index].messages, func(message recentMessage) bool {
			if !isCurrent[message.fingerprint] {
				return false
			}
			r.undelivered[message.fingerprint] = message.undelivered
			return true
		})
	}
	r.batches = slices.DeleteFunc(r.batches, func(stored recentBatch) bool { return len(stored.messages) == 0 })
}

// deliverOnce delivers message to the recipients that no earlier attempt reached.
func (r *recentBatches) deliverOnce(tx *store.Tx, mailboxes queue.Mailboxes, message envelope.Envelope, fingerprint uint64) (results []envelope.Result, err error) {
	if lacking, isRetry := r.undelivered[fingerprint]; isRetry {
		results = repeatResult(len(message.Recipients), 250, "2.0.0 delivered earlier")
		for index := range results {
			if slices.Contains(lacking, index) {
				single, err := mailboxes.Deliver(tx, message.SelectRecipients(index))
				if err != nil {
					return nil, err
				}
				results[index] = single[0]
			}
		}
	} else if results, err = mailboxes.Deliver(tx, message); err != nil {
		return nil, err
	}
	var lacking []int
	for index, result := range results {
		if result.Status != envelope.Delivered {
			lacking = append(lacking, index)
		}
	}
	r.undelivered[fingerprint] = lacking
	return results, nil
}

// addBatch records the messages that deliverOnce has seen, and drops the batches
// that cannot come again.
func (r *recentBatches) addBatch(received batch) {
	current := recentBatch{received.readAt, len(r.undelivered), make([]recentMessage, 0, len(r.undelivered))}
	for fingerprint, lacking := range r.undelivered {
		current.messages = append(current.messages, recentMessage{fingerprint, lacking})
	}
	r.batches = slices.Insert(r.batches, 0, current)
	// A retry can come in many small batches, which must not displace its rest. So
	// while the sender has more to send, the window is a number of messages.
	var windowSize, keptSize, keptCount int
	if received.hasBacklog {
		for _, stored := range r.batches {
			windowSize = max(windowSize, recentBatchCount*stored.initialCount)
		}
	}
	for ; keptCount < len(r.batches) && (keptCount < recentBatchCount || keptSize < windowSize); keptCount++ {
		for _, message := range r.batches[keptCount].messages {
			keptSize += 1 + len(message.undelivered)/undeliveredPerMessage
		}
	}
	for _, dropped := range r.batches[keptCount:] {
		r.forgottenReadAt = max(r.forgottenReadAt, dropped.readAt)
	}
	r.batches = r.batches[:keptCount]
}
