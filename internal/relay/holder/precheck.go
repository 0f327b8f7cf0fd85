package holder

import (
	"context"
	"iter"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

var foundCount = counter.New("release_found", "Updates that a holder did not send, because a query found them at the destination.")

// mayRepeat reports whether target may have the update although no progress record shows that: from another
// holder, or from an attempt that failed after its batch had left. The first attempt of a holder that is
// first and has its lease asks only if a standby may have forced its release: after a lack of record relays, another
// holder's claim, or a long outage of target, which may be that standby. So a release without faults, or across a restart, costs no query.
func (s *Service) mayRepeat(t *task, target destination, now time.Time) bool {
	u := t.upload
	lateness, minOutage := now.Sub(u.holdEnd), t.timers.forcedRelease-2*t.timers.round
	if u.isStandby || t.outcome.isTakeover || t.outcome.isForced || !u.isLeased() && lateness >= timing.StandbyDelay ||
		!target.retryAt.IsZero() || t.hasUnconfirmedRecipient(target) {
		return true
	} else if lateness < minOutage {
		return false
	} else if t.memory.hasLackedMajority || u.waits.claim.claimant != 0 {
		return true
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

// maxPrecheckQueries bounds the queries of one request, which takes a round trip to each of their relays.
const maxPrecheckQueries = 4 * api.MaxDeliveryIDs

// precheck is the queries of the tasks that may repeat an update. They share their requests to each relay.
type precheck struct {
	tasks   []*task
	queries []api.DeliveryQuery
	// sources has an element for each of queries.
	sources []querySource
}

// isFull leaves room for the queries of the last task.
func (c *precheck) isFull() bool { return len(c.queries) >= maxPrecheckQueries-api.MaxDeliveryIDs/4 }

// addGroup adds the held recipients of entry that have an ID.
func (c *precheck) addGroup(reader store.Reader, t *task, entry group) error {
	contents, err := reader.GetBlob(entry.blob)
	if err != nil || entry.isLegacy { // A legacy group has no IDs.
		return err
	}
	tags := make([]release.Tag, 0, entry.recipientCount)
	for _, target := range entry.destinations {
		for _, each := range target.recipients {
			tags = append(tags, each.getDeliveryTag())
		}
	}
	ids := make([]api.DeliveryID, len(tags))
	return queue.StoredUpdate{Contents: contents, Selected: entry.selectHeld()}.VisitRecipients(func(recipient address.Address, id api.DeliveryID) {
		if ids[0] = id; !id.IsZero() {
			c.queries, c.sources = append(c.queries, api.DeliveryQuery{Address: recipient, IDs: ids[:1:1]}), append(c.sources, querySource{t, tags[0]})
		}
		ids, tags = ids[1:], tags[1:]
	})
}

// splitQueries yields requests that keep within maxPrecheckQueries, and within api.MaxDeliveryIDs for each relay.
func splitQueries(queries []api.DeliveryQuery) iter.Seq[[]api.DeliveryQuery] {
	return func(yield func([]api.DeliveryQuery) bool) {
		for len(queries) > 0 {
			countsByDomain, count := map[string]int{}, 0
			for ; count < min(len(queries), maxPrecheckQueries); count++ {
				domain := queries[count].Address.Domain()
				if countsByDomain[domain]++; countsByDomain[domain] > api.MaxDeliveryIDs {
					break
				}
			}
			if !yield(queries[:count]) {
				return
			}
			queries = queries[count:]
		}
	}
}

type querySource struct {
	task *task
	tag  release.Tag
}

// addQueries adds the recipients of t that canQueue admits and mayRepeat selects.
func (s *Service) addQueries(ctx context.Context, check *precheck, t *task, canQueue isOpenFunc, now time.Time) {
	check.tasks = append(check.tasks, t)
	for _, entry := range t.upload.groups {
		entry.destinations = slices.DeleteFunc(slices.Clone(entry.destinations), func(target destination) bool {
			return !s.mayRepeat(t, target, now) || !target.isReady(canQueue, now)
		})
		if len(entry.destinations) == 0 {
			continue
		}
		// The commit reports a blob that cannot be read.
		_ = s.options.Store.ViewLocal(ctx, func(reader store.Reader) error { return check.addGroup(reader, t, entry) })
	}
}

// runPrecheck adds the recipients that their destinations have to the evidence of their tasks. Any other answer
// leaves a recipient to be sent, except in a task's unverifiedDomains. Those are down and may have stored another
// holder's unconfirmed batch, or have not answered, which excludes them from timing.MaxUnconfirmedRounds leases.
func (s *Service) runPrecheck(ctx context.Context, check precheck) {
	// Half of the lease remains for the batches.
	ctx, cancel := context.WithTimeout(ctx, s.clock.ToRealDuration(check.tasks[0].leaseEnd.Sub(s.clock.Now())/2))
	defer cancel()
	stored, isBusy, sources := map[*task][]release.Tag{}, map[*task]bool{}, check.sources
	for queries := range splitQueries(check.queries) {
		report, _ := s.options.QueryDeliveries(ctx, address.UpdateSender(s.options.Domain), api.DeliveryRequest{Queries: queries})
		for index, query := range queries {
			answer, t, tag := api.DeliveryAnswer{Status: api.DeliveryRetryAfter}, sources[index].task, sources[index].tag
			if index < len(report.Answers) {
				answer = report.Answers[index][0]
			}
			switch {
			case answer.Status == api.DeliveryStored || answer.Status == api.DeliveryFetched:
				stored[t] = append(stored[t], tag)
			case answer.Cause == api.CauseDomainDown && t.memory.unconfirmed.Contains(tag):
				// The queue may not know of that outage yet. The wait for the confirmation restarts.
				t.memory.readyRoundCount, t.unverifiedDomains = 0, append(t.unverifiedDomains, query.Address.Domain())
			case (answer.Status == api.DeliveryRetryAfter || answer.Cause == api.CauseDomainDown) && t.memory.busyRoundCount < timing.MaxUnconfirmedRounds:
				isBusy[t], t.unverifiedDomains = true, append(t.unverifiedDomains, query.Address.Domain())
			}
		}
		sources = sources[len(queries):]
	}
	for _, t := range check.tasks {
		if foundCount.Add(len(stored[t])); isBusy[t] {
			t.memory.busyRoundCount++
		}
		t.known.delivered, t.unverifiedDomains = t.known.delivered.Union(release.NewTagSet(stored[t])), slices.Compact(t.unverifiedDomains)
	}
}
