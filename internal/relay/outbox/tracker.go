package outbox

import (
	"bytes"
	"errors"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// maxReasonBytes bounds the text that a destination can make the relay store.
const maxReasonBytes = 200

// The last result for one recipient. The values are stored on disk.
const (
	outcomeNone byte = iota
	outcomeDeferred
	outcomeDelivered
	outcomeRefused
)

// tracker follows the recipients of one released chunk. Its addresses and its
// outcomes are separate rows, so that a result rewrites one byte per recipient
// and no address. It is loaded once per destination of the chunk, so loading
// does no work per recipient.
type tracker struct {
	// addresses has a separator before and after each address. An address that
	// two contacts list appears twice.
	addresses []byte
	// outcomes has one byte per address.
	outcomes []byte
	// reasons explains the deferred and refused outcomes, by index.
	reasons map[int]string
	// addressesChanged is true if the stored addresses are out of date.
	addressesChanged bool
}

// separator cannot occur in an address.
const separator = ","

func newEmptyTracker() *tracker {
	return &tracker{addresses: []byte(separator), reasons: map[int]string{}, addressesChanged: true}
}

func newTracker(chunk api.Chunk) *tracker {
	t := newEmptyTracker()
	for _, recipient := range chunk.Recipients {
		t.appendRecipient(recipient.Address, outcomeNone)
	}
	return t
}

func (t *tracker) appendRecipient(recipient address.Address, last byte) {
	t.addresses = append(append(t.addresses, recipient...), separator...)
	t.outcomes = append(t.outcomes, last)
}

func (t *tracker) listAddresses() (addresses []address.Address) {
	for entry := range strings.SplitSeq(string(t.addresses), separator) {
		if entry != "" {
			addresses = append(addresses, address.Address(entry))
		}
	}
	return addresses
}

// recordResult stores a result and adds its effect on the counters to delta.
func (t *tracker) recordResult(recipient address.Address, result envelope.Result, delta *Progress) {
	pattern := []byte(separator + recipient + separator)
	for offset := 0; ; offset++ {
		distance := bytes.Index(t.addresses[offset:], pattern)
		if distance < 0 {
			return
		}
		offset += distance
		t.setOutcome(bytes.Count(t.addresses[:offset], []byte(separator)), result, delta)
	}
}

// setOutcome never changes a final outcome.
func (t *tracker) setOutcome(index int, result envelope.Result, delta *Progress) {
	switch t.outcomes[index] {
	case outcomeDelivered, outcomeRefused:
		return
	case outcomeDeferred:
		delta.Deferred--
	}
	switch result.Status {
	case envelope.Delivered:
		t.outcomes[index] = outcomeDelivered
		delta.Delivered++
		delete(t.reasons, index)
		return
	case envelope.Refused:
		t.outcomes[index] = outcomeRefused
		delta.Refused++
	default:
		t.outcomes[index] = outcomeDeferred
		delta.Deferred++
	}
	t.reasons[index] = strings.ToValidUTF8(result.Reason[:min(len(result.Reason), maxReasonBytes)], "")
}

// eraseDelivered drops the delivered addresses once every recipient has had an
// attempt, so that a dead destination retains only its own addresses.
func (t *tracker) eraseDelivered() {
	if bytes.IndexByte(t.outcomes, outcomeNone) >= 0 || bytes.IndexByte(t.outcomes, outcomeDelivered) < 0 {
		return
	}
	remaining := newEmptyTracker()
	for index, recipient := range t.listAddresses() {
		if last := t.outcomes[index]; last != outcomeDelivered {
			remaining.reasons[len(remaining.outcomes)] = t.reasons[index]
			remaining.appendRecipient(recipient, last)
		}
	}
	*t = *remaining
}

func (t *tracker) listUndelivered() (undelivered []api.UndeliveredRecipient) {
	for index, recipient := range t.listAddresses() {
		if last := t.outcomes[index]; last != outcomeDelivered {
			undelivered = append(undelivered, api.UndeliveredRecipient{Address: recipient, Refused: last == outcomeRefused, Reason: t.reasons[index]})
		}
	}
	return undelivered
}

// save writes the tracker, or deletes it if it has no address left.
func (t *tracker) save(tx *store.Tx, announcement identifier, chunkIndex int) {
	addressesKey := announcement.buildChunkKey(tableAddresses, chunkIndex)
	outcomesKey := announcement.buildChunkKey(tableOutcomes, chunkIndex)
	if len(t.outcomes) == 0 {
		tx.Delete(addressesKey)
		tx.Delete(outcomesKey)
		return
	}
	if t.addressesChanged {
		tx.Set(addressesKey, store.NewEncoder(rowVersion).PutBytes(t.addresses).Bytes())
	}
	// Each distinct reason is stored once, with the indexes that it applies to.
	indexesByReason := map[string][]int{}
	for index, reason := range t.reasons {
		indexesByReason[reason] = append(indexesByReason[reason], index)
	}
	encoder := store.NewEncoder(rowVersion).PutBytes(t.outcomes).PutUint(uint64(len(indexesByReason)))
	for reason, indexes := range indexesByReason {
		encoder.PutString(reason).PutUint(uint64(len(indexes)))
		for _, index := range indexes {
			encoder.PutUint(uint64(index))
		}
	}
	tx.Set(outcomesKey, encoder.Bytes())
}

// loadTracker returns an empty tracker if the chunk's addresses are erased.
func loadTracker(reader store.Reader, announcement identifier, chunkIndex int) (*tracker, error) {
	value, found, err := reader.Get(announcement.buildChunkKey(tableAddresses, chunkIndex))
	if err != nil || !found {
		return newEmptyTracker(), err
	}
	addressDecoder := store.NewDecoder(value, rowVersion)
	decoder, err := openRow(reader, announcement.buildChunkKey(tableOutcomes, chunkIndex))
	if err != nil {
		return nil, err
	}
	t := &tracker{addresses: addressDecoder.ReadBytes(), outcomes: decoder.ReadBytes(), reasons: map[int]string{}}
	for range decoder.ReadCount() {
		reason := decoder.ReadString()
		for range decoder.ReadCount() {
			t.reasons[int(decoder.ReadUint())] = reason
		}
	}
	return t, errors.Join(addressDecoder.Finish(), decoder.Finish())
}
