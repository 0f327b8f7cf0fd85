package announce

import (
	"slices"

	"example.org/vostok/internal/format/release"
)

// isExcluded reports whether the contact must get no update, even if an upload has them.
func (c Contact) isExcluded() bool { return c.Blocked || c.IsDeleted }

// lacksExclusion reports whether a holder can still send to a blocked or deleted contact.
// held has the tags of the holders that answer or are still relied on.
func (e *Evidence) lacksExclusion(a *Account, contactIndex *ContactIndex, held release.TagSet, answers []Answer) bool {
	olderHeld := e.ListOlderHeld(answers)
	return slices.ContainsFunc(contactIndex.excluded, func(target Target) bool {
		isPublished := false
		for _, report := range e.Reports {
			if report.Upload == nil {
				continue
			} else if report.Failure.Since.IsZero() && report.Upload.Held.Contains(target.getDeliveryTag()) {
				return true
			}
			isPublished = isPublished || report.Upload.Skip.Contains(target.Tag)
		}
		// With a lease, a silent holder reads the release record before it sends.
		return held.Contains(target.getDeliveryTag()) && (!isPublished || !a.State.HasLease()) || olderHeld.Contains(target.Tag) && !isPublished
	})
}
