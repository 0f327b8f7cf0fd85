package holder

import "unique"

// domainCount is a number of recipients on one domain.
type domainCount struct {
	// domain is interned, because the name is a part of a group's index, which it must not keep alive.
	domain         unique.Handle[string]
	recipientCount uint64
}

func (d *destination) countRecipients() domainCount {
	return domainCount{unique.Make(d.domain), uint64(len(d.recipients))}
}

func (w *wait) addUnqueued(target *destination) {
	w.unqueued = append(w.unqueued, target.countRecipients())
}

// replaceUnqueued requires s.mutex.
func (s *scheduler) replaceUnqueued(target *entry, unqueued []domainCount) {
	for _, count := range target.unqueued {
		if s.unqueuedCounts[count.domain] -= count.recipientCount; s.unqueuedCounts[count.domain] == 0 {
			delete(s.unqueuedCounts, count.domain)
		}
	}
	for _, count := range unqueued {
		s.unqueuedCounts[count.domain] += count.recipientCount
	}
	target.unqueued = unqueued
}

// CountUnqueued returns, by domain, the number of due updates that the holder keeps out of the
// queue because the domain is down, is behind or has deferred them.
func (s *Service) CountUnqueued() map[string]uint64 {
	s.scheduler.mutex.Lock()
	defer s.scheduler.mutex.Unlock()
	counts := make(map[string]uint64, len(s.scheduler.unqueuedCounts))
	for domain, count := range s.scheduler.unqueuedCounts {
		counts[domain.Value()] = count
	}
	return counts
}
