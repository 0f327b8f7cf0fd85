package announce

import (
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/client/account"
)

// A running device reconciles after each update from a contact. This file limits those requests to what can change a decision.

// NeedsOnlyQueries reports whether no holder has anything left to report or to learn before the next check.
func (e *Evidence) NeedsOnlyQueries(assessment *Assessment, now time.Time) bool {
	for _, report := range e.Reports {
		if report.MayHold || report.Upload != nil && len(report.Upload.Held) > 0 {
			return false
		}
	}
	hasSameExclusions := strings.HasSuffix(e.Digest, digestTags(assessment.contactIndex.blocked))
	return assessment.IsComplete() && hasSameExclusions && e.Failure.Since.IsZero() && !now.Before(e.CheckedAt) && now.Before(e.NextCheck)
}

// AreDrainsEmpty reports whether no draining relay can have an upload: there is no earlier version, and only the holder among answers has got this one.
func (e *Evidence) AreDrainsEmpty(a *Account, answers []Answer, timers Timers, now time.Time) bool {
	return slices.ContainsFunc(answers, func(answer Answer) bool {
		return e.IsOnlyWriter(a, answer, now) && e.IsUsable(answer, timers.withDefaults())
	}) &&
		len(a.ListRecentVersions(timers)) == 1
}

// ListQueryDomains returns, in ascending order, those of Domains that decide about a contact who needs a query, or that watched lacks.
func (s *Assessment) ListQueryDomains(state *account.State, watched []string) []string {
	domains := map[string]bool{}
	for _, contact := range s.unresolved {
		new(Assessment).addDecision(state, contact, domains)
	}
	for _, domain := range s.Domains {
		if _, isWatched := slices.BinarySearch(watched, domain); !isWatched {
			domains[domain] = true
		}
	}
	return slices.Sorted(maps.Keys(domains))
}
