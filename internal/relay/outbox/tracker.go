package outbox

import (
	"errors"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// maxReasonBytes bounds the text that a destination can make the relay store.
const maxReasonBytes = 200

// outcome is the last result for one recipient. The values are stored on disk.
type outcome byte

const (
	outcomeNone outcome = iota
	outcomeDeferred
	outcomeDelivered
	outcomeRefused
)

// tracker follows the recipients of one released chunk. Its addresses and its
// outcomes are separate rows, so that a result rewrites one byte per recipient
// and no address.
type tracker struct {
	// addresses is sorted. An address that two contacts list appears twice.
	addresses []address.Address
	outcomes  []outcome
	// reasons explains each deferred or refused outcome, and is otherwise empty.
	reasons []string
	// addressesChanged is true if the stored addresses are out of date.
	addressesChanged bool
}

func newTracker(chunk api.Chunk) *tracker {
	t := &tracker{
		outcomes:         make([]outcome, len(chunk.Recipients)),
		reasons:          make([]string, len(chunk.Recipients)),
		addressesChanged: true,
	}
	for _, recipient := range chunk.Recipients {
		t.addresses = append(t.addresses, recipient.Address)
	}
	slices.Sort(t.addresses)
	return t
}

// recordResult stores a result and adds its effect on the counters to delta. A
// final outcome never changes.
func (t *tracker) recordResult(recipient address.Address, result envelope.Result, delta *Progress) {
	index, _ := slices.BinarySearch(t.addresses, recipient)
	for ; index < len(t.addresses) && t.addresses[index] == recipient; index++ {
		switch t.outcomes[index] {
		case outcomeDelivered, outcomeRefused:
			continue
		case outcomeDeferred:
			delta.Deferred--
		}
		switch result.Status {
		case envelope.Delivered:
			t.outcomes[index], t.reasons[index] = outcomeDelivered, ""
			delta.Delivered++
		case envelope.Refused:
			t.outcomes[index], t.reasons[index] = outcomeRefused, truncateReason(result.Reason)
			delta.Refused++
		default:
			t.outcomes[index], t.reasons[index] = outcomeDeferred, truncateReason(result.Reason)
			delta.Deferred++
		}
	}
}

func truncateReason(reason string) string {
	return strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
}

// eraseDelivered drops the delivered addresses once every recipient has had an
// attempt, so that a dead destination retains only its own addresses.
func (t *tracker) eraseDelivered() {
	if slices.Contains(t.outcomes, outcomeNone) || !slices.Contains(t.outcomes, outcomeDelivered) {
		return
	}
	remaining := tracker{addressesChanged: true}
	for index, last := range t.outcomes {
		if last != outcomeDelivered {
			remaining.addresses = append(remaining.addresses, t.addresses[index])
			remaining.outcomes = append(remaining.outcomes, last)
			remaining.reasons = append(remaining.reasons, t.reasons[index])
		}
	}
	*t = remaining
}

func (t *tracker) listUndelivered() (undelivered []api.UndeliveredRecipient) {
	for index, last := range t.outcomes {
		if last != outcomeDelivered {
			undelivered = append(undelivered, api.UndeliveredRecipient{
				Address: t.addresses[index], Refused: last == outcomeRefused, Reason: t.reasons[index],
			})
		}
	}
	return undelivered
}

// save writes the tracker, or deletes it if it has no address left.
func (t *tracker) save(tx *store.Tx, announcement identifier, chunkIndex int) {
	addressesKey := announcement.buildChunkKey(tableAddresses, chunkIndex)
	outcomesKey := announcement.buildChunkKey(tableOutcomes, chunkIndex)
	if len(t.addresses) == 0 {
		tx.Delete(addressesKey)
		tx.Delete(outcomesKey)
		return
	}
	if t.addressesChanged {
		tx.Set(addressesKey, store.NewEncoder(rowVersion).PutAddresses(t.addresses).Bytes())
	}
	encoder := store.NewEncoder(rowVersion)
	for index, last := range t.outcomes {
		encoder.PutUint(uint64(last))
		if last == outcomeDeferred || last == outcomeRefused {
			// Neighbours often share a reason; a flag stands for the repetition.
			isRepeated := index > 0 && t.reasons[index] == t.reasons[index-1]
			if encoder.PutBool(isRepeated); !isRepeated {
				encoder.PutString(t.reasons[index])
			}
		}
	}
	tx.Set(outcomesKey, encoder.Bytes())
}

// loadTracker returns an empty tracker if the chunk's addresses are erased.
func loadTracker(reader store.Reader, announcement identifier, chunkIndex int) (*tracker, error) {
	value, found, err := reader.Get(announcement.buildChunkKey(tableAddresses, chunkIndex))
	if err != nil || !found {
		return &tracker{}, err
	}
	addressDecoder := store.NewDecoder(value, rowVersion)
	t := &tracker{addresses: addressDecoder.ReadAddresses()}
	t.outcomes, t.reasons = make([]outcome, len(t.addresses)), make([]string, len(t.addresses))
	decoder, err := openRow(reader, announcement.buildChunkKey(tableOutcomes, chunkIndex))
	if err != nil {
		return nil, err
	}
	for index := range t.outcomes {
		last := outcome(decoder.ReadUint())
		t.outcomes[index] = last
		if last != outcomeDeferred && last != outcomeRefused {
			continue
		}
		if decoder.ReadBool() && index > 0 {
			t.reasons[index] = t.reasons[index-1]
		} else {
			t.reasons[index] = decoder.ReadString()
		}
	}
	return t, errors.Join(addressDecoder.Finish(), decoder.Finish())
}
