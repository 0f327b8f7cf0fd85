package holder

import (
	"fmt"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/store"
)

// A row of legacyRowVersion lists each held recipient, and [api.AppendGroup] has encoded its
// blobs. The queue cannot send from those. The next write of the row converts them.
const legacyRowVersion = 1

func decodeLegacyGroups(row *store.Decoder) (groups []group) {
	for range row.ReadCount() {
		entry := group{blob: store.BlobID(row.ReadUint()), isLegacy: true}
		for range row.ReadCount() {
			target := destination{domain: row.ReadString(), ticket: readTicket(row), retryAt: row.ReadTime()}
			for range row.ReadCount() {
				target.recipients = append(target.recipients, recipient{release.Tag(row.ReadUint()), uint32(row.ReadUint()), uint32(row.ReadUint()), uint32(row.ReadUint())})
			}
			entry.destinations = append(entry.destinations, target)
		}
		groups = append(groups, entry)
	}
	return groups
}

// selectLegacyRecipients is loadHeldGroup for the contents of a legacy blob.
func selectLegacyRecipients(contents []byte, entry group) (api.Group, error) {
	stored, _, err := api.ReadGroup(contents)
	if err != nil {
		return api.Group{}, err
	}
	var held []api.TaggedRecipient
	for _, target := range entry.destinations {
		for _, each := range target.recipients {
			if int(each.index) >= len(stored.Recipients) {
				return api.Group{}, fmt.Errorf("upload refers to recipient %d of a group with %d", each.index, len(stored.Recipients))
			}
			held = append(held, stored.Recipients[each.index])
		}
	}
	stored.Recipients = held
	return stored, nil
}

// hasLegacyGroups relies on new groups being appended.
func (u *upload) hasLegacyGroups() bool { return len(u.groups) > 0 && u.groups[0].isLegacy }

// convertGroups moves the held recipients of the legacy groups of u to new blobs.
func (s *Service) convertGroups(tx *store.Tx, u *upload) error {
	defer tx.UseReserve(store.HalfReserve)()
	for u.hasLegacyGroups() {
		legacy := u.groups[0]
		held, err := loadHeldGroup(tx, legacy)
		if err != nil && !s.acceptDamage(err) {
			return err
		}
		states := map[string]destination{}
		for _, target := range legacy.destinations {
			states[target.domain] = target
		}
		// A legacy group can exceed maxGroupRecipients.
		for part := range splitGroups([]api.Group{held}) {
			packed := packGroup(part)
			for index, target := range packed.destinations {
				packed.destinations[index].ticket, packed.destinations[index].retryAt = states[target.domain].ticket, states[target.domain].retryAt
			}
			if packed.blob, err = tx.PutBlob(packed.encoded, 1); err != nil {
				return err
			}
			u.groups = append(u.groups, packed.group)
		}
		if err := tx.ReleaseBlob(legacy.blob, 1); err != nil {
			return err
		}
		u.groups = u.groups[1:]
	}
	return nil
}
