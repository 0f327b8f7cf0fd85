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

// mayRepeat reports whether another holder may have made deliveries that no progress record shows.
// A holder that is first and has its lease never asks, so a release without faults costs no query.
func (t *task) mayRepeat(now time.Time) bool {
	u := t.upload
	return u.isStandby || t.outcome.isTakeover || t.outcome.isForced || !u.isLeased() && now.Sub(u.holdEnd) >= StandbyDelay
}

// findStoredRecipients asks the destinations about the recipients that canQueue admits, and returns the
// delivery tags of those that they have. Any other answer, or none, leaves a recipient to be sent.
func (s *Service) findStoredRecipients(ctx context.Context, u *upload, canQueue isOpenFunc, now time.Time) release.TagSet {
	var stored []release.Tag
	for _, entry := range u.groups {
		entry.destinations = slices.DeleteFunc(slices.Clone(entry.destinations), func(target destination) bool { return !target.isReady(canQueue, now) })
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
			}
		}
	}
	foundCount.Add(len(stored))
	return release.NewTagSet(stored)
}
