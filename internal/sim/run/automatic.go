package run

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/report"
	"example.org/vostok/internal/sim/scenario"
	"example.org/vostok/relay"
)

// limitCapacity applies the capacities of an automatic wave to the configuration of a relay.
func (r *runner) limitCapacity(config *relay.Config) {
	wave := r.settings.Scenario.FindAutomaticWave()
	if wave == nil {
		return
	}
	for index, capacity := range wave.Automatic.Capacities {
		if relay := wave.PopularRelays[index]; population.FormatRelayDomain(relay) == config.Domain {
			config.Limits.Accounts = capacity
			for range r.users.ScanRelayAccounts(relay) {
				config.Limits.Accounts++
			}
		}
	}
}

// readAdvertisedCapacities starts the outcome of an automatic wave. The first host asks the relays, as a client does.
func (r *runner) readAdvertisedCapacities(ctx context.Context) error {
	if r.settings.Scenario.FindAutomaticWave() == nil {
		return nil
	}
	if r.result.AutomaticMoves = report.NewAutomaticMoves(); r.options.HostIndex != 0 {
		return nil
	}
	relays, err := network.Load(r.relays.NetworkFile())
	if err != nil {
		return err
	}
	transport := relays.NewHTTPTransport()
	defer transport.CloseIdleConnections()
	for _, domain := range localnet.ListDomains(r.settings.Scenario.Relays.Count) {
		info, err := api.NewClient(transport).GetInfo(ctx, domain)
		if err != nil {
			return fmt.Errorf("read the advertised capacity: %w", err)
		}
		r.result.AutomaticMoves.Advertised[domain] = info.FreeAccounts
	}
	return nil
}

// judgeAutomaticMoves completes the outcome from this host's history.
func (r *runner) judgeAutomaticMoves() error {
	if r.result.AutomaticMoves == nil {
		return nil
	}
	judge := newMoveJudge(r.users)
	err := history.ReadDirectory(r.settings.GetHistoryDirectory(), judge.addEvent)
	judge.finish(r.settings.Partition.ScanUsers(r.users), r.result.AutomaticMoves)
	return err
}

// moveJudge collects what the history shows of each user in an automatic wave.
type moveJudge struct {
	users  *population.Population
	wave   *scenario.Wave
	movers map[int]*observedMover
}

type observedMover struct {
	hasMoved bool
	// lists are the digests of the user's new lists, and created the addresses that the devices signed up for.
	lists   map[uint64]bool
	created map[address.Address]bool
	// versions are those that contacts fetched.
	versions map[uint32]bool
}

func newMoveJudge(users *population.Population) *moveJudge {
	return &moveJudge{users, users.GetScenario().FindAutomaticWave(), map[int]*observedMover{}}
}

func (j *moveJudge) getMover(user int) *observedMover {
	if j.movers[user] == nil {
		j.movers[user] = &observedMover{lists: map[uint64]bool{}, created: map[address.Address]bool{}, versions: map[uint32]bool{}}
	}
	return j.movers[user]
}

func (j *moveJudge) addEvent(event history.Event) {
	switch event.Kind {
	case history.UpdateFetched:
		if event.Flags&(history.Injected|history.Unreadable) == 0 {
			j.getMover(int(event.Peer)).versions[event.Version] = true
		}
	case history.ChangeProposed, history.ChangeSaved, history.OwnListSeen, history.AccountAudited:
		user := int(event.User)
		initial := j.users.GetInitialList(user).Addresses
		if event.List == history.DigestList(initial) {
			return
		}
		mover, addresses := j.getMover(user), strings.Split(event.Text, ",")
		isReplaced := len(addresses) == len(initial)
		for _, text := range addresses {
			if entry := address.Address(text); !slices.Contains(initial, entry) {
				mover.created[entry] = true
			} else if entry.Domain() == population.FormatRelayDomain(j.wave.Relay) {
				isReplaced = false
			}
		}
		if event.Kind != history.ChangeProposed {
			mover.lists[event.List] = true
		}
		// Only the schedule records OwnListSeen, so a move in the audit does not count.
		isClosed := j.wave.NoticeAt.Duration > 0 && j.wave.StopAt.Duration > 0 && event.At >= j.wave.StopAt.Duration
		if event.Kind == history.OwnListSeen && isReplaced && (!isClosed || j.users.IsLate(user)) {
			mover.hasMoved = true
		}
	}
}

// finish adds the verdicts on localUsers to outcome. It judges the sets of every mover by what those users fetched.
func (j *moveJudge) finish(localUsers iter.Seq[int], outcome *report.AutomaticMoves) {
	for user := range localUsers {
		mover, counts, expectedListCount := j.getMover(user), &outcome.InTime, 0
		if j.users.IsLate(user) {
			counts = &outcome.Late
		}
		if j.users.IsMover(user) {
			if counts.Users, expectedListCount = counts.Users+1, 1; mover.hasMoved {
				counts.Moved++
			} else {
				outcome.AddExample(fmt.Sprintf("user %d had not replaced the address by %v", user, j.users.ListChanges(user)[0].At))
			}
		}
		if len(mover.lists) > expectedListCount {
			outcome.SeveralLists++
			outcome.AddExample(fmt.Sprintf("user %d had %d new lists, expected %d", user, len(mover.lists), expectedListCount))
		}
		for created := range mover.created {
			outcome.Received[created.Domain()]++
		}
	}
	for _, user := range slices.Sorted(maps.Keys(j.movers)) {
		if count := len(j.movers[user].versions); count > 1 {
			outcome.SeveralSets++
			outcome.AddExample(fmt.Sprintf("contacts fetched %d versions of user %d, expected 1", count, user))
		}
	}
}
