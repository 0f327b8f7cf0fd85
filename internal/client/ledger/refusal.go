package ledger

import (
	"regexp"
	"slices"

	"example.org/vostok/internal/address"
)

// These match the status codes of RFC 3463 in the reason of a refusal.
var (
	tooLargePattern = regexp.MustCompile(`(^|[ "])5\.(3\.4|2\.3)( |$)`)
	expiredPattern  = regexp.MustCompile(`(^| )[45]\.4\.7( |$)`)
)

// planRepeatOfRefusal is planRepeat for OutcomeRefused.
func (f Facts) planRepeatOfRefusal(attempt Attempt) (via address.Address, needsRepeat bool) {
	// Without a ticket the user's own relay may have refused it, so their relays take turns.
	routes := slices.DeleteFunc(f.ListRoutes(""), func(route address.Address) bool { return !f.IsWorking(route) })
	index := slices.Index(routes, attempt.Via)
	if attempt.Ticket == "" && attempt.Via != "" && len(routes) > 0 {
		via = routes[(index+1)%len(routes)]
	}
	switch {
	case tooLargePattern.MatchString(attempt.Reason): // It is costly to upload in vain.
		return via, via != "" && (index < 0 || attempt.Count < len(routes))
	case expiredPattern.MatchString(attempt.Reason):
		// The queue has tried for 30 days, and would for another 30. That is only for a relay that returns.
		destination, _ := f.findDestination(attempt.Via, attempt.To.Domain())
		return via, attempt.Count == 1 && destination.DownSince.IsZero()
	}
	return via, true
}
