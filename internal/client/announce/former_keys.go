package announce

import (
	"slices"
	"time"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

// The holder of an upload from before a key rotation can read neither the blocks nor the progress of later
// versions. Once a holder has the required version, the device therefore skips all of its contacts under the former keys.

// FormerKeys identifies the keys of earlier versions of which a relay may still have an upload.
type FormerKeys struct {
	RotationID string
	// RecordRelays are those of these versions, unless the list is hidden from them.
	RecordRelays []string
}

// ListFormerKeys is empty unless the keys were rotated within the lifetime of an upload.
func (a *Account) ListFormerKeys(now time.Time) (all []FormerKeys) {
	currentID := a.ComputeKeyRotationID()
	if currentID == "" || a.HaveUploadsExpired(now) {
		return nil
	}
	// A version gets recipients until the next change, however old it is.
	allowedHosts := a.State.ListLocatorHosts()
	for count := a.State.FindFirstChangeSince(a.State.GetLatestListTime().Add(-timing.UploadLifetime)); count < len(a.State.Changes); count++ {
		earlier := &Account{State: &account.State{Changes: a.State.Changes[:count]}}
		id := earlier.ComputeKeyRotationID()
		if id == currentID {
			continue
		}
		index := slices.IndexFunc(all, func(keys FormerKeys) bool { return keys.RotationID == id })
		if index < 0 {
			index, all = len(all), append(all, FormerKeys{RotationID: id})
		}
		for _, host := range earlier.State.ListRecordRelays() {
			if slices.Contains(allowedHosts, host) && !slices.Contains(all[index].RecordRelays, host) {
				all[index].RecordRelays = append(all[index].RecordRelays, host)
			}
		}
	}
	return all
}

// ListTags returns the tag of each address of contacts, those of the excluded ones first.
func ListTags(contacts []Contact, tagger *release.Tagger) []release.Tag {
	var excluded, others []release.Tag
	for _, contact := range contacts {
		tags := &others
		if contact.isExcluded() {
			tags = &excluded
		}
		for _, mailbox := range slices.Concat(contact.Addresses, contact.FormerAddresses) {
			*tags = append(*tags, tagger.ComputeTag(contact.Fingerprint, mailbox))
		}
	}
	return append(excluded, others...)
}

// AddFormerTags adds the result of ListTags under former keys.
func (b *ContactIndex) AddFormerTags(tags []release.Tag) {
	b.formerTags = b.formerTags.Union(release.NewTagSet(tags))
}

// NeedsFormerSkip reports whether the release records of former keys have yet to skip the contacts.
func (e *Evidence) NeedsFormerSkip(contactIndex *ContactIndex) bool {
	return len(contactIndex.formerTags) > 0 && !e.HasSkippedFormerTags
}

// listHeldFormerTags returns the tags under former keys that the relays of answers hold.
func (e *Evidence) listHeldFormerTags(contactIndex *ContactIndex, answers []Answer) release.TagSet {
	if len(contactIndex.formerTags) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(e.ListOlderHeld(answers)), func(tag release.Tag) bool { return !contactIndex.formerTags.Contains(tag) })
}
