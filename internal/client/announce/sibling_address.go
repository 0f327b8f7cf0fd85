package announce

import (
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/release"
)

// A sibling may have uploaded a contact under a list that this device has missed. Uploading the addresses
// that this device knows would then repeat the update, because one list's addresses drain into the other's.

// maxTagComparisons bounds the tags that one call of IdentifySiblingAddresses computes.
const maxTagComparisons = 1 << 18

// ListUnidentifiedSources returns the uploads of the version with addresses that the device does not know, if it is about to add a contact to them.
func (e *Evidence) ListUnidentifiedSources(a *Account, assessment *Assessment, answers []Answer, timers Timers) []Source {
	if !assessment.HasNewRecipients() {
		return nil
	}
	_, sources := e.collectPending(a, assessment, answers, timers.withDefaults())
	return slices.DeleteFunc(sources, func(source Source) bool { return source.Version != e.Version })
}

// IdentifySiblingAddresses adds to SiblingAddresses the recipients of groups whose tags show that they belong to
// contacts who seem to be in no upload. It reports whether it has found any.
func (e *Evidence) IdentifySiblingAddresses(assessment *Assessment, tagger *release.Tagger, groups []api.Group) (hasFound bool) {
	contacts := slices.DeleteFunc(slices.Clone(assessment.pending), func(contact pendingContact) bool { return contact.isHeld })
	comparisonCount := 0
	for _, group := range groups {
		for _, recipient := range group.Recipients {
			if assessment.contactIndex.Contains(recipient.Tag) || comparisonCount > maxTagComparisons {
				continue
			}
			comparisonCount += len(contacts)
			index := slices.IndexFunc(contacts, func(contact pendingContact) bool {
				return tagger.ComputeTag(contact.Fingerprint, recipient.Address) == recipient.Tag
			})
			if index < 0 || slices.Contains(e.SiblingAddresses[contacts[index].Fingerprint], recipient.Address) {
				continue
			}
			if e.SiblingAddresses == nil {
				e.SiblingAddresses = map[cert.Fingerprint][]address.Address{}
			}
			owner := contacts[index].Fingerprint
			e.SiblingAddresses[owner], hasFound = append(e.SiblingAddresses[owner], recipient.Address), true
		}
	}
	return hasFound
}

// AddSiblingAddresses returns contacts with SiblingAddresses among their former ones.
func (e *Evidence) AddSiblingAddresses(contacts []Contact) []Contact {
	if len(e.SiblingAddresses) == 0 {
		return contacts
	}
	contacts = slices.Clone(contacts)
	for index := range contacts {
		contact := &contacts[index]
		for _, added := range e.SiblingAddresses[contact.Fingerprint] {
			if !slices.Contains(contact.Addresses, added) && !slices.Contains(contact.FormerAddresses, added) {
				contact.FormerAddresses = append(slices.Clip(contact.FormerAddresses), added)
			}
		}
	}
	return contacts
}

// hasUnknownTagsInTransit reports whether the release is near and has addresses that the device does not know. One
// that has left the holder can no longer be identified, and no query finds its update until a drain has forwarded it.
func (e *Evidence) hasUnknownTagsInTransit(a *Account, contactIndex *ContactIndex, held release.TagSet, timers Timers, now time.Time) bool {
	if !a.State.HasSiblings() {
		return false
	}
	// The alignment of a release takes up to one minimum hold.
	age := now.Sub(computeDueTime(a.State, timers))
	return -timers.uploadTime() < age && age < 2*timers.minHold() && !contactIndex.known.Includes(held.Union(e.Delivered))
}
