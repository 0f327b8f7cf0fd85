package holder

import (
	"bytes"
	"context"
	"encoding/binary"
	"iter"
	"slices"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// maxGroupRecipients bounds a stored group, and with it the memory and the time of the
// transaction that sends it.
const maxGroupRecipients = queue.MaxMessageRecipients

// preparedGroup is a group of a request, encoded and indexed outside the transaction.
type preparedGroup struct {
	group
	// encoded is nil if body has the bytes.
	encoded []byte
	body    store.Body
	arrays  groupArrays
}

func (g group) listDomains() []string {
	domains := make([]string, len(g.destinations))
	for index, target := range g.destinations {
		domains[index] = target.domain
	}
	return domains
}

// prepareGroups writes what does not fit into one transaction in chunks. The caller
// passes the result to discardGroups, also after an error.
func (s *Service) prepareGroups(ctx context.Context, groups []api.Group) (prepared []preparedGroup, err error) {
	inlineBytes := 0
	for entry := range splitGroups(groups) {
		next := packGroup(entry)
		if inlineBytes+len(next.encoded) <= maxInlineBytes {
			inlineBytes += len(next.encoded)
		} else if next.body, err = s.options.Store.WriteBody(ctx, bytes.NewReader(next.encoded)); err == nil {
			next.encoded = nil
		} else {
			return prepared, err
		}
		prepared = append(prepared, next)
	}
	return prepared, nil
}

// packGroup encodes the blob of a group.
func packGroup(source api.Group) (packed preparedGroup) {
	const maxHeaderBytes, typicalRecipientBytes, typicalDestinationBytes = 64, 24, 24
	packed.group = newGroup(0, source, &packed.arrays)
	sectionEnds, end, byteCount := make([]int, 0, 512), 0, maxHeaderBytes+len(source.Payload)+typicalDestinationBytes*len(packed.destinations)
	for index := range packed.destinations {
		end += len(packed.destinations[index].recipients)
		sectionEnds = append(sectionEnds, end)
	}
	for index := range source.Recipients {
		byteCount += len(source.Recipients[index].Address) + len(source.Recipients[index].KeyPacket) + typicalRecipientBytes
	}
	blob := queue.AppendUpdate(blobPool.Get(byteCount), source, sectionEnds)
	packed.indexOffset = len(blob)
	blob = append(binary.AppendUvarint(blob, uint64(len(source.KeyID))), source.KeyID[:]...)
	packed.encoded = packed.appendIndex(binary.AppendUvarint(blob, uint64(source.SEIPDVersion)))
	packed.indexLength = len(packed.encoded) - packed.indexOffset
	return packed
}

// loadHeldGroup returns the held recipients of entry as they were uploaded.
func loadHeldGroup(reader store.Reader, entry group) (held api.Group, err error) {
	contents, err := reader.GetBlob(entry.blob)
	if err != nil {
		return held, err
	}
	if entry.isLegacy {
		return selectLegacyRecipients(contents, entry)
	}
	message, err := queue.StoredUpdate{Contents: contents, Selected: entry.selectHeld()}.Unpack()
	if err != nil {
		return held, err
	}
	index := store.NewFieldDecoder(contents[entry.indexOffset:])
	copy(held.KeyID[:], index.ReadSharedBytes())
	held.SEIPDVersion, held.Payload = int(index.ReadUint()), message.Data
	for _, target := range entry.destinations {
		for _, each := range target.recipients {
			position := len(held.Recipients)
			held.Recipients = append(held.Recipients, api.TaggedRecipient{
				Address: message.Recipients[position], Tag: each.tag, Counter: each.counter, ID: message.GetDeliveryID(position), KeyPacket: message.KeyPackets[position],
			})
		}
	}
	return held, nil
}

// loadHeldGroups returns the groups of u that hold a recipient.
func loadHeldGroups(reader store.Reader, u *upload) (groups []api.Group, err error) {
	for _, entry := range u.groups {
		if len(entry.destinations) == 0 {
			continue
		}
		held, err := loadHeldGroup(reader, entry)
		if err != nil {
			return nil, err
		}
		groups = append(groups, held)
	}
	return groups, nil
}

// splitGroups yields groups of at most maxGroupRecipients.
func splitGroups(groups []api.Group) iter.Seq[api.Group] {
	return func(yield func(api.Group) bool) {
		for _, entry := range groups {
			for recipients := range slices.Chunk(entry.Recipients, maxGroupRecipients) {
				if entry.Recipients = recipients; !yield(entry) {
					return
				}
			}
		}
	}
}

// discardGroups also ends the use of every group that addGroups has made of groups.
func (s *Service) discardGroups(ctx context.Context, groups []preparedGroup) {
	for _, entry := range groups {
		if entry.encoded == nil {
			s.options.Store.DiscardBody(ctx, entry.body)
		}
		blobPool.Put(entry.encoded)
		entry.arrays.recycle()
	}
}

// addGroups adds the recipients that u neither holds, skips nor knows as delivered.
// Within a request a tag may repeat: an address that several contacts list must get
// each of its key packets.
func addGroups(tx *store.Tx, u *upload, groups []preparedGroup) (addedCount int, err error) {
	known := u.listHeldTags().Union(u.delivered)
	for _, prepared := range groups {
		added := upload{groups: []group{prepared.group}}
		if len(known) > 0 || len(u.skip) > 0 {
			added.groups[0].destinations = slices.Clone(prepared.destinations)
			added.deleteRecipients(func(entry recipient) bool {
				return u.skip.Contains(entry.tag) || known.Contains(entry.getDeliveryTag())
			})
		}
		if !added.hasRecipients() {
			continue
		}
		entry := added.groups[0]
		if prepared.encoded == nil {
			entry.blob, err = prepared.body.ID, tx.RetainBlob(prepared.body.ID, 1)
		} else {
			entry.blob, err = tx.PutBlob(prepared.encoded, 1)
		}
		if err != nil {
			return 0, err
		}
		u.groups = append(u.groups, entry)
		for _, target := range entry.destinations {
			addedCount += len(target.recipients)
		}
	}
	u.recipientCount += addedCount
	if addedCount > 0 && (len(u.groups) > api.MaxUploadGroups || u.recipientCount > 2*api.MaxUploadRecipients) {
		return 0, api.Errorf(api.CodeRateLimited, "version %d would have %d groups and %d recipients, the limits are %d and %d",
			u.version, len(u.groups), u.recipientCount, api.MaxUploadGroups, 2*api.MaxUploadRecipients)
	}
	return addedCount, nil
}
