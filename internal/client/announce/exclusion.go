package announce

import (
	"slices"

	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

// isExcluded reports whether the contact must get no update, even if an upload has them.
func (c Contact) isExcluded() bool { return c.Blocked || c.IsDeleted }

// lacksExclusion reports whether a holder can still send to a blocked or deleted contact.
// held has the tags of the holders that answer or are still relied on.
func (e *Evidence) lacksExclusion(a *Account, contactIndex *ContactIndex, held release.TagSet, answers []Answer) bool {
	olderHeld := e.ListOlderHeld(answers)
	return slices.ContainsFunc(contactIndex.excluded, func(target Target) bool {
		isPublished, mayReturn := false, false
		for _, report := range e.Reports {
			if report.Upload == nil {
				continue
			}
			isHeld := report.Upload.Held.Contains(target.getDeliveryTag())
			if isHeld && report.Failure.Since.IsZero() {
				return true
			}
			isPublished, mayReturn = isPublished || report.Upload.Skip.Contains(target.Tag), mayReturn || isHeld && e.CheckedAt.Sub(report.At) < timing.UploadLifetime
		}
		// A silent holder reads the release record before it sends. Only with a lease does it wait for that.
		return held.Contains(target.getDeliveryTag()) && (!isPublished || !a.State.HasLease()) || olderHeld.Contains(target.Tag) && !isPublished ||
			mayReturn && (!isPublished || len(a.State.ListRecordRelays()) == 0)
	})
}
