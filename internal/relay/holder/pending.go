package holder

import (
	"slices"
	"unique"
)

// Pending says what the released uploads have left to deliver.
type Pending struct {
	// ActiveCount counts the uploads that are sending, or whose round is outstanding. The domains are those of all others.
	ActiveCount uint64 `json:"active_count"`
	// Domains have a recipient whom they have neither accepted nor declined.
	Domains []string `json:"domains,omitempty"`
	// DecliningDomains have deferred or refused all remaining recipients of a group.
	DecliningDomains []string `json:"declining_domains,omitempty"`
}

// pendingDomain is the domain of a destination of an idle upload.
type pendingDomain struct {
	// domain is interned, as that of a domainCount.
	domain      unique.Handle[string]
	hasDeclined bool
}

func (u *upload) listPendingDomains() (domains []pendingDomain) {
	for target := range u.iterateDestinations {
		lacksException := slices.ContainsFunc(target.recipients, func(held recipient) bool {
			_, found := u.exceptions[held.getDeliveryTag()]
			return !found
		})
		domains = append(domains, pendingDomain{unique.Make(target.domain), !lacksException})
	}
	return domains
}

// GetPending describes the uploads that [Stats] counts as released.
func (s *Service) GetPending() (pending Pending) {
	now, domains := s.clock.Now(), map[pendingDomain]bool{}
	s.scheduler.mutex.Lock()
	for _, found := range s.scheduler.entries {
		if now.Before(found.dueAt) {
			continue
		} else if !found.isIdle || found.hasChanged {
			pending.ActiveCount++
			continue
		}
		for _, target := range found.pendingDomains {
			domains[target] = true
		}
	}
	s.scheduler.mutex.Unlock()
	for target := range domains {
		if target.hasDeclined {
			pending.DecliningDomains = append(pending.DecliningDomains, target.domain.Value())
		} else {
			pending.Domains = append(pending.Domains, target.domain.Value())
		}
	}
	slices.Sort(pending.Domains)
	slices.Sort(pending.DecliningDomains)
	return pending
}
