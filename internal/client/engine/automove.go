package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/automove"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

// refusalBackoff spaces the attempts of Run to move while every target refuses.
var refusalBackoff = clock.Backoff{Initial: 10 * time.Second, Max: 30 * time.Minute}

// errNotDue means that the account record or a relay's answer has cancelled or postponed a move.
var errNotDue = errors.New("the automatic move is no longer due")

func (c *Client) loadAutoMoveInput(tx *store.Tx) (automove.Input, error) {
	a, err := records.LoadAccount(tx)
	if err != nil {
		return automove.Input{}, err
	}
	input := automove.Input{
		Now: c.Clock.Now(), Secret: c.Identity.DeriveSecret("automatic move"), Device: c.GetDeviceID(), Options: c.Options.AutoMove,
		State: a.State, ClockOffset: a.Progress.ClockOffset, Connections: map[profile.Address]automove.Connection{},
	}
	ownRelays, relaysErr := tx.LoadOwnRelays()
	for _, relay := range ownRelays.Relays {
		started, isStarted := c.followers.Load(relay.Address)
		input.Connections[relay.Address] = automove.Connection{FailingSince: relay.FailingSince, WasOnline: isStarted && started.(*follower).wasOnline.Load()}
	}
	input.Relays, err = automove.LoadRelays(tx)
	return input, errors.Join(relaysErr, err)
}

// ListAutoMoves is the method of package client.
func (c *Client) ListAutoMoves() ([]types.AutoMove, error) {
	return profile.Read(c.Profile, func(tx *store.Tx) ([]types.AutoMove, error) {
		a, accountErr := records.LoadAccount(tx)
		input, err := c.loadAutoMoveInput(tx)
		if err := errors.Join(accountErr, err); err != nil {
			return nil, err
		}
		return append(automove.ListCompletedMoves(&a.Account), automove.ListPlannedMoves(input)...), nil
	})
}

// decideAutoMoves also emits the plans that the user has not been told yet.
func (c *Client) decideAutoMoves() ([]automove.Decision, error) {
	input, err := profile.Read(c.Profile, c.loadAutoMoveInput)
	if err != nil {
		return nil, err
	}
	moves := automove.ListPlannedMoves(input)
	previous := c.reportedMoves.Swap(&moves)
	for _, planned := range moves {
		// The time of a move after an outage varies a little between reports.
		if previous == nil || !slices.ContainsFunc(*previous, func(reported types.AutoMove) bool {
			return reported.Address == planned.Address && reported.State == planned.State && reported.At.Sub(planned.At).Abs() < time.Minute
		}) {
			c.Emit(types.AutoMovePlanned{Move: planned})
		}
	}
	return automove.Decide(input), nil
}

// autoMover makes the automatic moves of one call of Sync or Run.
type autoMover struct {
	*Client
	// hasFetched is set by Sync, which has applied the waiting mail.
	hasFetched bool
	// retryAt is zero unless the last attempt has failed.
	retryAt      time.Time
	failureCount int
}

// reconcile asks the relays that are due, makes the moves that are due, and returns when to call it again.
// A move that no relay accepts is only logged.
func (m *autoMover) reconcile(ctx context.Context) (next time.Time, err error) {
	decisions, err := m.decideAutoMoves()
	if err != nil {
		return next, err
	}
	hasActed := false
	for _, decision := range decisions {
		if !decision.AskAt.After(m.Clock.Now()) && !m.isConnecting(decision) {
			hasActed, err = true, errors.Join(err, m.askRelay(ctx, decision))
		}
	}
	if hasActed && err == nil {
		decisions, err = m.decideAutoMoves()
	}
	if err != nil {
		return next, err
	}
	if remaining := m.retryAt.Sub(m.Clock.Now()); remaining <= 0 || remaining > refusalBackoff.Max {
		if decisions, err = m.makeDueMoves(ctx, decisions); err != nil {
			return next, err
		}
	}
	for _, decision := range decisions {
		// A request that is still due waits for its connection.
		next = clock.Earliest(next, slices.MaxFunc([]time.Time{decision.AskAt, m.Clock.Now().Add(refreshLoginTimeout)}, time.Time.Compare))
		if decision.IsPossible() {
			next = clock.Earliest(next, slices.MaxFunc([]time.Time{decision.StartAt, m.retryAt}, time.Time.Compare))
		}
	}
	return next, nil
}

// isConnecting reports whether Run is about to open a connection that can carry the request of decision.
func (m *autoMover) isConnecting(decision automove.Decision) bool {
	started, isStarted := m.followers.Load(decision.Address)
	return isStarted && !started.(*follower).isOnline.Load() && !decision.IsFailing
}

// makeDueMoves returns the decisions that hold afterwards.
func (m *autoMover) makeDueMoves(ctx context.Context, decisions []automove.Decision) ([]automove.Decision, error) {
	due := slices.DeleteFunc(slices.Clone(decisions), func(decision automove.Decision) bool { return !m.isDue(decision) })
	if len(due) == 0 {
		m.retryAt, m.failureCount = time.Time{}, 0
		return decisions, nil
	}
	for _, decision := range due {
		failure := m.replaceAddress(ctx, decision.Address, changeOptions{hasFetched: m.hasFetched})
		if failure == nil || errors.Is(failure, errNotDue) || errors.Is(failure, move.ErrAlreadyReplaced) {
			// The pause bounds the rate of attempts if the address stays, as on a full disk.
			m.retryAt = m.Clock.Now().Add(profile.RetryBackoff.Initial)
			continue
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		backoff := profile.RetryBackoff
		if _, isRefusal := errors.AsType[*api.Error](failure); isRefusal {
			backoff = refusalBackoff
		}
		m.retryAt, m.failureCount = m.Clock.Now().Add(backoff.Delay(m.failureCount)), m.failureCount+1
		if m.failureCount == 1 {
			m.LogFailure(ctx, "move automatically", failure)
		}
		if err := m.Store.Update(ctx, func(tx *store.Tx) error { return automove.RecordFailure(tx, decision.Address.Domain(), failure) }); err != nil {
			return nil, err
		}
	}
	return m.decideAutoMoves()
}

func (c *Client) isDue(decision automove.Decision) bool {
	return decision.IsPossible() && !decision.StartAt.After(c.Clock.Now())
}

// replaceAddress moves if that is still due by the newest account record and the relays' present answers.
func (c *Client) replaceAddress(ctx context.Context, replaced profile.Address, options changeOptions) error {
	findDue := func() (automove.Decision, error) {
		decisions, err := c.decideAutoMoves()
		index := slices.IndexFunc(decisions, func(decision automove.Decision) bool { return decision.Address == replaced })
		if err != nil {
			return automove.Decision{}, err
		} else if index < 0 || !c.isDue(decisions[index]) {
			return automove.Decision{}, errNotDue
		}
		return decisions[index], nil
	}
	_, err := c.changeList(ctx, options, func(ctx context.Context) (*move.SavedChange, error) {
		decision, err := findDue()
		if err == nil {
			// The relay would otherwise add a target of its choice to a list that a sibling has hidden from it.
			err = errors.Join(c.Records.ReadRecordRelays(ctx), c.Devices.CheckDeviceLinked(ctx), c.askRelay(ctx, decision))
		}
		if err == nil {
			decision, err = findDue()
		}
		if err != nil {
			return nil, err
		}
		if decision.OnlyRemoves {
			return c.Moves.SaveReplacement(ctx, replaced, "")
		}
		previous, err := c.Records.ReadAccount()
		if err != nil {
			return nil, err
		}
		saved, err := move.TryTargets(ctx, decision.Targets, func(domain string) (*move.SavedChange, error) {
			return c.Moves.SaveReplacement(ctx, replaced, domain)
		})
		if err == nil {
			c.LogFailure(ctx, "write the account record to the other targets", c.Records.SpreadAccountRecord(ctx, previous, decision.Targets))
		}
		return saved, err
	})
	return err
}

// askRelay stores the info of the relay of decision. If that does not answer, it stores what the observers
// report, and looks for a sibling's move.
func (c *Client) askRelay(ctx context.Context, decision automove.Decision) error {
	failure, err := c.readRelayInfo(ctx, decision.Address)
	if err != nil || failure == nil {
		return err
	}
	domain := decision.Address.Domain()
	outage, isProbed := automove.FetchOutage(ctx, c.API, decision.Observers, domain)
	if err := c.Store.Update(ctx, func(tx *store.Tx) error { return automove.RecordSilence(tx, domain, outage, isProbed, c.Clock.Now()) }); err != nil {
		return err
	}
	return c.Records.SearchAccountRecord(ctx, slices.Compact(slices.Sorted(slices.Values(slices.Concat(decision.Observers, decision.Targets)))))
}
