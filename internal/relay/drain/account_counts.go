package drain

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
)

// Stats counts drains.
type Stats struct {
	// Active counts the addresses that are draining.
	Active uint64
	// Backlogs counts those of them with mail that is not yet in the queue.
	Backlogs uint64
	// Arrivals counts the chat for old addresses.
	Arrivals mailbox.Arrivals
}

// GetStats returns the current counts. It reads three rows.
func (s *Service) GetStats(ctx context.Context) (stats Stats, err error) {
	err = s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		var activeErr, backlogsErr, arrivalsErr error
		stats.Active, activeErr = store.GetUint(reader, store.NewKey(tableActiveCount))
		stats.Backlogs, backlogsErr = store.GetUint(reader, store.NewKey(tableBacklogCount))
		stats.Arrivals, arrivalsErr = s.options.Mailboxes.GetArrivals(reader)
		return errors.Join(activeErr, backlogsErr, arrivalsErr)
	})
	return stats, err
}

// Usage describes one account, for the relay's operator.
type Usage struct {
	Account account.Account
	Mailbox mailbox.Summary
	// Drain is nil unless the address is draining.
	Drain *api.DrainStatus
	// UnforwardedCount counts the messages that some target has not confirmed.
	UnforwardedCount int

	state *state
}

// GetUsage describes holder.
func (s *Service) GetUsage(reader store.Reader, holder account.Account) (Usage, error) {
	current, err := s.loadState(reader, holder.Address)
	if err != nil {
		return Usage{}, err
	}
	usage := Usage{Account: holder, state: current}
	if usage.Mailbox, err = s.options.Mailboxes.Summarize(reader, holder, max(current.deliveredUID, current.forwardedUID, s.getForwardedUID(current, 0))); err != nil || !current.isActive() {
		return usage, err
	}
	status, err := s.describeState(reader, current)
	if usage.Drain = &status; err != nil {
		return usage, err
	}
	for _, entry := range current.targets {
		count, err := s.countBacklog(reader, holder.Address, entry)
		if err != nil {
			return usage, err
		}
		usage.UnforwardedCount = max(usage.UnforwardedCount, count+int(entry.pendingCount))
	}
	return usage, nil
}

func (s *Service) countBacklog(reader store.Reader, owner address.Address, entry target) (count int, err error) {
	if entry.hasBacklog() {
		err = s.options.Mailboxes.Scan(reader, owner, entry.backlogNext, func(message mailbox.Message) (bool, error) {
			if message.UID < entry.backlogEnd {
				count++
			}
			return message.UID < entry.backlogEnd, nil
		})
	}
	return count, err
}

// AccountCounts says what would be lost, and who would be affected, if the relay stopped.
type AccountCounts struct {
	// TakenAt is when the count began.
	TakenAt time.Time
	// ActiveAccounts and DormantAccounts count the addresses whose user has not
	// moved; see mailbox.DormancyThreshold.
	ActiveAccounts, DormantAccounts uint64
	// MovedUsers counts the users whose addresses here are all draining or retired.
	MovedUsers uint64
	// Awareness divides ActiveAccounts and DormantAccounts. It is nil unless a shutdown is announced, and on a minimal relay.
	Awareness *shutdown.Awareness
	// UnfetchedMessages counts the chat that neither a client nor a new address has,
	// and UnfetchedAccounts the mailboxes that hold it.
	UnfetchedMessages, UnfetchedAccounts uint64
	// UnforwardedMessages counts the mail that a drain's target has not confirmed.
	UnforwardedMessages uint64
	// FailingForwards counts the drains with a target that defers or refuses mail.
	FailingForwards uint64
	// RefusedForwards counts those that an operator or the postmaster has started, and whose target has refused mail.
	RefusedForwards uint64
	// DormantMessages counts the part of UnfetchedMessages whose mailbox is dormant.
	DormantMessages uint64
	// FullMailboxes counts the mailboxes that defer mail for their quota.
	FullMailboxes uint64
	Arrivals      mailbox.Arrivals
}

// GetAccountCounts reads every account, which takes seconds on a large relay, and minutes on a saturated one. It reuses
// a recent result, except for the Arrivals. If ctx ends first, the count goes on for later calls.
func (s *Service) GetAccountCounts(ctx context.Context) (AccountCounts, error) {
	counts, _, err := s.GetAccountCountsWithin(ctx, math.MaxInt64)
	return counts, err
}

// GetAccountCountsWithin is GetAccountCounts, unless the count takes longer than maxDuration. Then isOutdated is true,
// and counts is the previous result, or has a zero TakenAt.
func (s *Service) GetAccountCountsWithin(ctx context.Context, maxDuration time.Duration) (counts AccountCounts, isOutdated bool, err error) {
	if counts, isOutdated, err = s.countCache.get(ctx, maxDuration, s.countAccounts); err != nil {
		return counts, false, err
	}
	stats, err := s.GetStats(ctx)
	counts.Arrivals = stats.Arrivals
	return counts, isOutdated, err
}

func (s *Service) countAccounts(ctx context.Context) (AccountCounts, error) {
	counts := AccountCounts{TakenAt: s.options.Mailboxes.ConvertToWallTime(s.options.Clock.Now())}
	destinations := map[uint64]bool{}
	var closing shutdown.State
	err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		isMinimal, err := account.IsMinimal(reader)
		if err == nil && !isMinimal {
			closing, err = shutdown.Load(reader)
		}
		return err
	})
	if err != nil {
		return counts, err
	} else if closing.Notice != nil {
		counts.Awareness = new(shutdown.Awareness)
	}
	err = s.options.Mailboxes.VisitAccounts(ctx, func(reader store.Reader, holder account.Account) error {
		if holder.State == account.Deleted || holder.Restriction == account.Banned {
			return nil
		}
		usage, err := s.GetUsage(reader, holder)
		if err != nil {
			return err
		}
		switch current := usage.state; {
		case current.hasMoved(holder):
			if !current.isLocalMove && !destinations[current.destination] {
				counts.MovedUsers++
				destinations[current.destination] = current.destination != 0
			}
		case usage.Mailbox.IsDormant:
			counts.DormantAccounts++
		default:
			counts.ActiveAccounts++
		}
		if counts.Awareness != nil && !usage.state.hasMoved(holder) {
			if err := counts.Awareness.AddUser(reader, closing.Notice, holder.Address, usage.Mailbox.DeviceCount > 0); err != nil {
				return err
			}
		}
		counts.UnfetchedMessages += uint64(usage.Mailbox.UnfetchedCount)
		counts.UnfetchedAccounts += countIf(usage.Mailbox.UnfetchedCount > 0)
		counts.UnforwardedMessages += uint64(usage.UnforwardedCount)
		counts.FailingForwards += countIf(usage.Drain != nil && usage.Drain.Problem != "")
		counts.RefusedForwards += countIf(usage.state.isOverride && slices.ContainsFunc(usage.state.targets, func(entry target) bool { return entry.hasRefused() }))
		counts.DormantMessages += countIf(usage.Mailbox.IsDormant) * uint64(usage.Mailbox.UnfetchedCount)
		counts.FullMailboxes += countIf(usage.Mailbox.IsFull)
		return nil
	}, nil)
	return counts, err
}

func countIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}
