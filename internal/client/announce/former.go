package announce

import (
	"slices"

	"example.org/vostok/internal/format/release"
)

// replaceFormerAddresses skips the addresses that a pending contact has left, because their
// drains would repeat the update. That includes those in no upload that this device has seen: a
// holder that does not answer may have one, and a sibling that has missed the move may add one.
func (s *Assessment) replaceFormerAddresses(contact taggedContact, pending []Target, maxTagCount int) {
	for _, former := range contact.former {
		if len(s.replaced) < maxTagCount {
			s.replaced = append(s.replaced, former.Tag)
		}
	}
	for index := 0; index < len(pending) && len(contact.former) > 0; index++ {
		s.successors = append(s.successors, pending[index].getDeliveryTag())
	}
}

// listRevivedTags returns the skipped addresses to which a contact has returned: the version was
// uploaded for an address that has become a former one since, and that is not skipped.
func (e *Evidence) listRevivedTags(book *Book, skip release.TagSet) release.TagSet {
	var revived []release.Tag
	wasUploaded := func(former Target) bool {
		return !skip.Contains(former.Tag) && (e.Offered.Contains(former.Tag) || e.Delivered.Contains(former.Tag))
	}
	for _, contact := range book.eligible {
		for _, target := range contact.current {
			if skip.Contains(target.Tag) && slices.ContainsFunc(contact.former, wasUploaded) {
				revived = append(revived, target.Tag)
			}
		}
	}
	return release.NewTagSet(revived)
}
