package holder

import (
	"context"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/store"
)

var foundCount = counter.New("release_found", "Updates that a holder did not send, because a query found them at the destination.")

// mayRepeat reports whether target may have the update although no progress record shows that: from another
// holder, or from an attempt that failed after its batch had left. The first attempt of a holder that is
// first and has its lease asks only after a long outage of target, which may be a standby that was cut off
// and has forced its release. So a release without faults, or across a restart, costs no query.
func (s *Service) mayRepeat(t *task, target destination, now time.Time) bool {
	u := t.upload
	lateness, minOutage := now.Sub(u.holdEnd), t.timers.forcedRelease-2*t.timers.round
	if u.isStandby || t.outcome.isTakeover || t.outcome.isForced || !u.isLeased() && lateness >= StandbyDelay ||
		!target.retryAt.IsZero() || t.hasUnconfirmedRecipient(target) {
		return true
	} else if lateness < minOutage {
		return false
	}
	state := s.options.Queue.GetDestination(target.domain)
	return min(state.LastOutage, state.RecoveredAt.Sub(u.holdEnd)) >= minOutage
}

func (s *Service) mayRepeatAny(t *task, now time.Time) bool {
	for target := range t.upload.iterateDestinations {
		if s.mayRepeat(t, *target, now) {
			return true
		}
	}
	return false
}

// findStoredRecipients asks the destinations about the recipients that canQueue admits and mayRepeat selects, and returns the
// delivery tags of those that they have. Any other answer, or none, leaves a recipient to be sent, except in
// unverifiedDomains: those are down, and may have stored another holder's unconfirmed batch.
func (s *Service) findStoredRecipients(ctx context.Context, t *task, canQueue isOpenFunc, now time.Time) (_ release.TagSet, unverifiedDomains []string) {
	u, stored := t.upload, []release.Tag(nil)
	for _, entry := range u.groups {
		entry.destinations = slices.DeleteFunc(slices.Clone(entry.destinations), func(target destination) bool {
			return !s.mayRepeat(t, target, now) || !target.isReady(canQueue, now)
		})
		if len(entry.destinations) == 0 || ctx.Err() != nil {
			continue
		}
		var request api.DeliveryRequest
		var tags []release.Tag
		_ = s.options.Store.ViewLocal(ctx, func(reader store.Reader) error { // The commit reports a blob that cannot be read.
			held, err := loadHeldGroup(reader, entry)
			for _, each := range held.Recipients {
				if !each.ID.IsZero() {
					request.Queries, tags = append(request.Queries, api.DeliveryQuery{Address: each.Address, IDs: []api.DeliveryID{each.ID}}), append(tags, each.GetDeliveryTag())
				}
			}
			return err
		})
		report, _ := s.options.QueryDeliveries(ctx, u.owner, request)
		for index, answers := range report.Answers {
			if status := answers[0].Status; status == api.DeliveryStored || status == api.DeliveryFetched {
				stored = append(stored, tags[index])
			} else if answers[0].Cause == api.CauseDomainDown && t.memory.unconfirmed.Contains(tags[index]) {
				unverifiedDomains = append(unverifiedDomains, request.Queries[index].Address.Domain())
			}
		}
	}
	foundCount.Add(len(stored))
	return release.NewTagSet(stored), unverifiedDomains
}
