package population

import (
	"slices"
	"time"
)

// The eligibility rule of the reach promise. It is stated here independently
// of the client, so that a run checks the client's implementation.
const (
	maxEligibleAge   = 3 * year
	maxEligibleCount = 5000
)

const (
	day  = 24 * time.Hour
	year = 365 * day
	// ageMargin keeps every age away from maxEligibleAge, so that eligibility
	// does not change during a run of up to this length.
	ageMargin = 90 * day
)

// ListContacts returns the user's contacts, without duplicates. The relation
// is symmetric.
func (p *Population) ListContacts(user int) []int {
	return p.appendHubContacts(p.graph.listNeighbors(user), user)
}

// AreContacts reports whether second is one of ListContacts(first).
func (p *Population) AreContacts(first, second int) bool {
	return p.graph.hasEdge(first, second) || p.hasHubEdge(first, second)
}

// GetContactAge returns how long before the start of the run the user last saw
// the contact, in whole seconds.
func (p *Population) GetContactAge(user, contact int) time.Duration {
	youngest, span := day, maxEligibleAge-ageMargin-day
	if p.source.drawUniform(purposeStale, user, contact) < p.scenario.Contacts.StaleShare {
		youngest, span = maxEligibleAge+ageMargin, 2*year
	}
	age := youngest + time.Duration(p.source.drawUniform(purposeLastSeen, user, contact)*float64(span))
	return age.Truncate(time.Second)
}

// IsBlocked reports whether the user has blocked the contact.
func (p *Population) IsBlocked(user, contact int) bool {
	return p.source.drawUniform(purposeBlocked, user, contact) < p.scenario.Contacts.BlockedShare
}

// IsEligible reports whether the user's announcements must reach contact, who
// must be one of ListContacts(user).
func (p *Population) IsEligible(user, contact int) bool {
	return !p.IsBlocked(user, contact) && p.GetContactAge(user, contact) <= p.getAgeLimit(user)
}

// ListEligibleContacts returns the contacts whom the user's announcements must reach.
func (p *Population) ListEligibleContacts(user int) []int {
	return slices.DeleteFunc(p.ListContacts(user), func(contact int) bool { return !p.IsEligible(user, contact) })
}

// ListAnnouncers returns the users whose announcements must reach recipient.
func (p *Population) ListAnnouncers(recipient int) []int {
	return slices.DeleteFunc(p.ListContacts(recipient), func(contact int) bool {
		return !p.IsMover(contact) || !p.IsEligible(contact, recipient)
	})
}

// getAgeLimit returns the greatest age at which a contact of the user is eligible.
func (p *Population) getAgeLimit(user int) time.Duration {
	if p.graph.getDegree(user)+len(p.hubs) <= maxEligibleCount && !p.isHub(user) {
		return maxEligibleAge
	}
	if limit, found := p.ageLimits.Load(user); found {
		return limit.(time.Duration)
	}
	var ages []time.Duration
	for _, contact := range p.ListContacts(user) {
		if !p.IsBlocked(user, contact) {
			ages = append(ages, p.GetContactAge(user, contact))
		}
	}
	limit := maxEligibleAge
	if len(ages) > maxEligibleCount {
		slices.Sort(ages)
		limit = min(limit, ages[maxEligibleCount-1])
	}
	p.ageLimits.Store(user, limit)
	return limit
}
