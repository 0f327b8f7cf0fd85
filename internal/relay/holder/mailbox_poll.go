package holder

import (
	"context"
	"slices"
	"strings"
	"time"
	"unique"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/timing"
)

// A relay defers an update to a missing mailbox, because it cannot tell a deleted account from one that
// it has lost, and its operator can lift a ban or a block. Retrying takes a lease per upload, so it backs
// off for hours. Instead, the holder queries each such address once for all uploads, and ends the
// backoff of those whose recipient can receive.

var polledCount = counter.New("release_polled", "Addresses of deferred updates that a holder has queried.")

// polledRecipient is a recipient whose backoff a query can end.
type polledRecipient struct {
	address   unique.Handle[address.Address]
	isRefused bool
}

// listDeferred returns the recipients that a destination has deferred or refused, if the next retry is over timing.FirstDayRetryDelay after the last.
func (u *upload) listDeferred() (deferred []polledRecipient) {
	if len(u.exceptions) == 0 {
		return nil
	}
	for target := range u.iterateDestinations {
		if target.retryAt.Sub(u.sentAt) <= timing.FirstDayRetryDelay {
			continue
		}
		for _, held := range target.recipients {
			if failure, found := u.exceptions[held.getDeliveryTag()]; found {
				deferred = append(deferred, polledRecipient{unique.Make(failure.Address), failure.Refused})
			}
		}
	}
	return deferred
}

// shortenBackoff limits the wait of every destination to timing.FirstDayRetryDelay, and reports whether that changed u.
func (u *upload) shortenBackoff() (hasChanged bool) {
	for target := range u.iterateDestinations {
		if retryAt := u.sentAt.Add(timing.FirstDayRetryDelay); target.retryAt.After(retryAt) {
			target.retryAt, hasChanged = retryAt, true
		}
	}
	return hasChanged
}

// listDeferred returns the distinct deferred addresses of all entries, sorted by domain.
func (s *scheduler) listDeferred() (addresses []address.Address) {
	isListed := map[unique.Handle[address.Address]]bool{}
	s.mutex.Lock()
	for _, found := range s.entries {
		for _, deferred := range found.deferred {
			if !isListed[deferred.address] {
				isListed[deferred.address], addresses = true, append(addresses, deferred.address.Value())
			}
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(addresses, func(a, b address.Address) int { return strings.Compare(a.Domain(), b.Domain()) })
	return addresses
}

// wakeDeferred ends the backoff of the entries that have an address in mayReceive, whose values are the states of
// the domains. Only a relay that answers queries can withdraw a refusal.
func (s *scheduler) wakeDeferred(mayReceive map[address.Address]api.DomainState, now time.Time) {
	shouldRetry := func(polled polledRecipient) bool {
		state, found := mayReceive[polled.address.Value()]
		return found && (!polled.isRefused || state == api.DomainUp)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, found := range s.entries {
		if slices.ContainsFunc(found.deferred, shouldRetry) {
			found.shouldRetry.Store(true)
			s.advanceEntry(found, roundUp(now, timing.RoundAlignment))
		}
	}
}

// pollMailboxes runs until ctx is done.
func (s *Service) pollMailboxes(ctx context.Context) {
	for s.clock.Sleep(ctx, s.timers.mailboxPoll) == nil {
		mayReceive := map[address.Address]api.DomainState{}
		for addresses := range slices.Chunk(s.scheduler.listDeferred(), api.MaxDeliveryDomains) {
			var request api.DeliveryRequest
			for _, mailbox := range addresses {
				request.Queries = append(request.Queries, api.DeliveryQuery{Address: mailbox, IDs: []api.DeliveryID{federation.MailboxPollID}})
			}
			polledCount.Add(len(addresses))
			report, _ := s.options.QueryDeliveries(ctx, address.UpdateSender(s.options.Domain), request) // The next poll asks again.
			for index, answers := range report.Answers {
				if answer := answers[0]; answer.Status != api.DeliveryRetryAfter && answer.Cause != api.CauseNoMailbox && answer.Cause != api.CauseDomainDown {
					mayReceive[addresses[index]] = report.Domains[addresses[index].Domain()].State
				}
			}
		}
		if len(mayReceive) > 0 {
			s.scheduler.wakeDeferred(mayReceive, s.clock.Now())
		}
	}
}
