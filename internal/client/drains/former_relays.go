package drains

import (
	"context"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/query"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

// lineageRetryInterval replaces ledger.LineageInterval after no current relay has answered.
const lineageRetryInterval = time.Hour

// listWatched returns the ended drains whose receipt is checked, and when the first check is due. It
// omits the relays from which the list is hidden, since a probe would show them the current relay.
func listWatched(a *announce.Account, now time.Time) (owners []profile.Address, dueAt time.Time) {
	for _, owner := range a.State.ListRemovedAddresses() {
		if drain := a.Progress.Drains[owner]; drain.IsWatched() && !a.State.IsHiddenFrom(owner) {
			owners, dueAt = append(owners, owner), clock.Earliest(dueAt, drain.ComputeLineageTime(now))
		}
	}
	return owners, dueAt
}

// checkFormerRelays asks the current relays for the lineages of all former ones, if that is due, and makes the
// retirement due where the receipt is lost. It returns the next check on the device's clock, or zero.
func (c *Service) checkFormerRelays(ctx context.Context) (next time.Time, hasChecked bool, _ error) {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return next, false, err
	}
	now := c.Records.GetCorrectedTime(a)
	owners, dueAt := listWatched(a, now)
	if len(owners) == 0 || dueAt.After(now) {
		return records.ConvertToDeviceTime(a, dueAt), false, nil
	}
	var domains []string
	for _, owner := range owners {
		domains = append(domains, owner.Domain())
	}
	slices.Sort(domains)
	result, askErr := query.Ask(ctx, c.Profile, query.Request{Domains: slices.Compact(domains)})
	if err := c.DropRelayFailure(ctx, "check former relays", askErr); err != nil {
		return next, false, err
	}
	interval := ledger.LineageInterval
	if askErr != nil {
		interval = lineageRetryInterval
	}
	return c.Clock.Now().Add(interval), true, c.Records.UpdateAccount(ctx, func(_ *store.Tx, a *announce.Account, now time.Time) error {
		for _, owner := range owners {
			editDrain(a, owner, func(drain *ledger.Drain) {
				if drain.LineageAt = now.Add(interval); askErr == nil && result.Domains[owner.Domain()].State == api.DomainUp {
					drain.ApplyLineage(result.Domains[owner.Domain()].Lineage)
				}
			})
		}
		return nil
	})
}
