package announce

import (
	"slices"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/format/release"
)

// buildSummary returns a summary with at most account.MaxSummaryTags tags. Those include one for each
// contact, and then as many as fit of the tags that only a sibling can assign, and of the contacts' others.
func (e *Evidence) buildSummary(assessment *Assessment) *account.Summary {
	var essential, undelivered []release.Tag
	for _, contact := range assessment.pending {
		essential = append(essential, contact.targets[0].Tag)
		for _, target := range contact.targets {
			undelivered = append(undelivered, target.Tag)
		}
	}
	summary := &account.Summary{DeliveredCount: len(e.Delivered), Undelivered: release.NewTagSet(undelivered)}
	if !e.HasUsedSummary {
		summary.Delivered = e.Delivered
	}
	if len(summary.Delivered)+len(summary.Undelivered) <= account.MaxSummaryTags {
		return summary
	}
	all := *summary
	summary.Delivered, summary.Undelivered = nil, release.NewTagSet(essential)
	addTags := func(selected *release.TagSet, candidates release.TagSet) {
		candidates = candidates.Subtract(*selected)
		freeCount := max(account.MaxSummaryTags-len(summary.Delivered)-len(summary.Undelivered), 0)
		*selected = selected.Union(candidates[:min(len(candidates), freeCount)])
	}
	addTags(&summary.Delivered, assessment.contactIndex.selectTagPerContact(all.Delivered))
	addTags(&summary.Delivered, all.Delivered.Subtract(assessment.contactIndex.known))
	addTags(&summary.Undelivered, all.Undelivered)
	addTags(&summary.Delivered, all.Delivered)
	return summary
}

// selectTagPerContact returns, for each eligible contact, the first of their addresses that is in delivered.
func (b *ContactIndex) selectTagPerContact(delivered release.TagSet) release.TagSet {
	var tags []release.Tag
	for _, contact := range b.eligible {
		if index := slices.IndexFunc(contact.all, func(target Target) bool { return delivered.Contains(target.getFirstTag()) }); index >= 0 {
			tags = append(tags, contact.all[index].getFirstTag())
		}
	}
	return release.NewTagSet(tags)
}

// UseSummary makes missing evidence start no second set. Call it after the relays have answered.
//
// The summary of an older release may only count its deliveries. If the device has found fewer, the contacts
// that it does not name as undelivered count as having got the version, until a query says otherwise.
func (e *Evidence) UseSummary(a *Account, contactIndex *ContactIndex) {
	summary := a.State.GetRelease().Summary
	if summary == nil {
		return
	}
	if e.Delivered = e.Delivered.Union(summary.Delivered); len(summary.Delivered) > 0 || len(e.Delivered) >= summary.DeliveredCount || e.HasUsedSummary {
		return
	}
	var assumed []release.Tag
	for _, contact := range contactIndex.eligible {
		if !contact.hasTarget(func(target Target) bool { return summary.Undelivered.Contains(target.Tag) }) {
			for _, target := range contact.current {
				assumed = append(assumed, target.Tag)
			}
		}
	}
	e.Delivered, e.HasUsedSummary = e.Delivered.Union(release.NewTagSet(assumed)), true
}
