package announce

import (
	"crypto/sha256"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
)

const contactsPerChunk = api.MaxChunkRecipients / api.MaxAddresses

// ComputeEligibilityTime returns the time from which the contacts' ages count:
// that of the newest change, on which all devices agree whatever their clocks do
// later. A device whose clock is behind it has dated its contacts by that clock,
// and uses it instead.
func (a *Account) ComputeEligibilityTime(deviceTime time.Time) time.Time {
	var newest account.Timestamp
	for _, change := range a.State.Changes {
		newest = max(newest, change.Time)
	}
	return min(newest, account.NewTimestamp(deviceTime)).Time()
}

// MergeRecipients returns own together with the recipients in held that only a
// sibling knows. contactIndexes maps each address of every contact of this
// device, eligible or not, to a number that identifies the contact. A held
// recipient that the device knows but has not selected is dropped.
//
// The digest of the result differs from that of any device's eligible set, so
// that no device later mistakes the merged set for its own and replaces it.
func MergeRecipients(own, held api.Recipients, contactIndexes map[address.Address]int) api.Recipients {
	merged := api.Recipients{Digest: own.Digest}
	var contactCounts []int
	for _, chunk := range own.Chunks {
		contacts := make(map[int]bool)
		for _, recipient := range chunk.Recipients {
			contacts[contactIndexes[recipient.Address]] = true
		}
		chunk.Recipients = slices.Clone(chunk.Recipients)
		merged.Chunks = append(merged.Chunks, chunk)
		contactCounts = append(contactCounts, len(contacts))
	}

	combinedDigest := sha256.Sum256(slices.Concat(own.Digest, held.Digest))
	for _, chunk := range held.Chunks {
		for _, recipient := range chunk.Recipients {
			if _, known := contactIndexes[recipient.Address]; known {
				continue
			}
			index := selectChunk(merged.Chunks, contactCounts, chunk.SEIPDVersion, len(held.Chunks))
			if index == api.MaxChunks {
				break
			}
			if index == len(merged.Chunks) {
				merged.Chunks = append(merged.Chunks, api.Chunk{SEIPDVersion: chunk.SEIPDVersion})
				contactCounts = append(contactCounts, 0)
			}
			merged.Chunks[index].Recipients = append(merged.Chunks[index].Recipients, recipient)
			contactCounts[index]++
			merged.Digest = combinedDigest[:]
		}
	}
	return merged
}

// selectChunk returns the index of the chunk for one more address, or
// len(chunks) for a new one.
//
// An unknown address may be the new address of a contact who is counted already.
// So a chunk is overfilled rather than the result having more chunks than both
// devices needed for their own contacts.
func selectChunk(chunks []api.Chunk, contactCounts []int, seipdVersion, heldChunkCount int) int {
	selected := len(chunks)
	for index, chunk := range chunks {
		isCandidate := chunk.SEIPDVersion == seipdVersion && len(chunk.Recipients) < api.MaxChunkRecipients
		if isCandidate && (selected == len(chunks) || contactCounts[index] < contactCounts[selected]) {
			selected = index
		}
	}
	if selected < len(chunks) && contactCounts[selected] >= contactsPerChunk && len(chunks) < heldChunkCount {
		return len(chunks)
	}
	return selected
}
