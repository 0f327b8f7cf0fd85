package automove

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
)

const ownAddress = address.Address("me@old.test")

var testTime = time.Date(2030, time.March, 1, 0, 0, 0, 0, time.UTC)

// newInput has one address, whose relay has just answered with no notice and one partner.
func newInput(t *testing.T) *Input {
	t.Helper()
	state, err := account.New([]api.Credentials{{Address: ownAddress}}, nil, testTime.Add(-100*day))
	if err != nil {
		t.Fatal(err)
	}
	return &Input{
		Now: testTime, State: state, Connections: map[address.Address]Connection{},
		Relays: map[string]Relay{"old.test": {AskedAt: testTime, HasAnswered: true, Partners: []string{"partner.test"}}},
	}
}

type inputEdit func(*Input)

func editRelay(domain string, edit func(*Relay)) inputEdit {
	return func(input *Input) {
		relay := input.Relays[domain]
		edit(&relay)
		input.Relays[domain] = relay
	}
}

func withNotice(domain string, remaining time.Duration, suggested ...string) inputEdit {
	return editRelay(domain, func(relay *Relay) {
		relay.Notice = &api.ShutdownNotice{AnnouncedAt: testTime, Date: testTime.Add(remaining), SuggestedRelays: suggested}
	})
}

func withPartners(domain string, partners ...string) inputEdit {
	return editRelay(domain, func(relay *Relay) { relay.Partners = partners })
}

// withSilence makes the login and the last request fail.
func withSilence(failureAge time.Duration, outage *api.OutageReport) inputEdit {
	return func(input *Input) {
		input.Connections[ownAddress] = Connection{FailingSince: testTime.Add(-failureAge)}
		editRelay("old.test", func(relay *Relay) { relay.HasAnswered, relay.Outage = false, outage })(input)
	}
}

func withChange(id api.ID, age time.Duration, added address.Address, removed ...address.Address) inputEdit {
	return func(input *Input) {
		change := account.Change{ID: id, Time: account.NewTimestamp(testTime.Add(-age)), Removed: removed}
		if added != "" {
			change.Added = []api.Credentials{{Address: added}}
		}
		if err := input.State.AddChange(change); err != nil {
			panic(err)
		}
	}
}

func decideFor(t *testing.T, mailbox address.Address, edits ...inputEdit) Decision {
	t.Helper()
	input := newInput(t)
	for _, edit := range edits {
		edit(input)
	}
	decisions := Decide(*input)
	return decisions[slices.IndexFunc(decisions, func(decision Decision) bool { return decision.Address == mailbox })]
}

func TestDecideSelectsCauseTimeAndTargets(t *testing.T) {
	type edits = []inputEdit
	closing, secondAddress := withNotice("old.test", 40*day, "new.test"), withChange("second", 50*day, "me@other.test")
	probed := editRelay("old.test", func(relay *Relay) { relay.IsProbed = true })
	oldNotice := editRelay("old.test", func(relay *Relay) {
		relay.Notice = &api.ShutdownNotice{AnnouncedAt: testTime.Add(-2 * day), Date: testTime.Add(day), SuggestedRelays: []string{"new.test"}}
	})
	reportOutage := func(duration time.Duration) *api.OutageReport {
		return &api.OutageReport{Duration: api.Duration(duration)}
	}
	for name, test := range map[string]struct {
		edits   edits
		address address.Address
		cause   types.AutoMoveCause
		// DueAt is expected between these offsets from testTime.
		earliest, latest time.Duration
		targets          []string
		onlyRemoves      bool
	}{
		"a working relay":  {},
		"a notice":         {edits: edits{closing}, cause: types.AutoMoveCauseShutdown, latest: 48 * time.Hour, targets: []string{"new.test", "partner.test"}},
		"a short notice":   {edits: edits{withNotice("old.test", 31*day, "new.test")}, cause: types.AutoMoveCauseShutdown, latest: time.Hour, targets: []string{"new.test", "partner.test"}},
		"a minute to go":   {edits: edits{withNotice("old.test", time.Minute, "new.test")}, cause: types.AutoMoveCauseShutdown, latest: time.Minute, targets: []string{"new.test", "partner.test"}},
		"no suggestion":    {edits: edits{withNotice("old.test", 40*day)}, cause: types.AutoMoveCauseShutdown, earliest: 40 * day, latest: 40*day + time.Hour, targets: []string{"partner.test"}},
		"nobody is named":  {edits: edits{withNotice("old.test", day), withPartners("old.test")}, cause: types.AutoMoveCauseShutdown, earliest: day, latest: day + time.Hour},
		"the setting off":  {edits: edits{closing, func(input *Input) { input.State.AutoMove.Set(false, 1) }}},
		"another address":  {edits: edits{closing, secondAddress}, address: "me@other.test"},
		"a slow own clock": {edits: edits{withNotice("old.test", day, "new.test"), editRelay("old.test", func(relay *Relay) { relay.ClockOffset = 9 * day })}, cause: types.AutoMoveCauseShutdown, earliest: -9 * day, latest: -9*day + time.Hour, targets: []string{"new.test", "partner.test"}},
		"a left relay": {
			edits: edits{closing, withChange("a", 9*day, "me@new.test"), withChange("b", 8*day, "", "me@new.test")},
			cause: types.AutoMoveCauseShutdown, latest: 48 * time.Hour, targets: []string{"partner.test"},
		},
		"only a used relay is named": {
			edits: edits{withNotice("old.test", day, "other.test"), withPartners("old.test"), secondAddress},
			cause: types.AutoMoveCauseShutdown, latest: time.Hour, onlyRemoves: true,
		},
		"two relays suggest each other": {
			edits: edits{withNotice("old.test", day, "other.test"), withNotice("other.test", day, "old.test"), withPartners("old.test"), secondAddress},
			cause: types.AutoMoveCauseShutdown, latest: time.Hour,
		},
		"an automatic address of two hours": {
			edits: edits{withChange("auto-1", 2*time.Hour, "me@new.test", ownAddress), withNotice("new.test", day, "old.test", "next.test")}, address: "me@new.test",
			cause: types.AutoMoveCauseShutdown, earliest: 22 * time.Hour, latest: 22 * time.Hour, targets: []string{"next.test"},
		},
		"a manual address of two hours": {
			edits: edits{withChange("manual", 2*time.Hour, "me@new.test", ownAddress), withNotice("new.test", day, "next.test")}, address: "me@new.test",
			cause: types.AutoMoveCauseShutdown, latest: time.Hour, targets: []string{"next.test"},
		},
		"a notice that a partner has seen withdrawn": {edits: edits{oldNotice, withSilence(0, reportOutage(0)), probed}},
		"a notice that no partner has seen": {
			edits: edits{oldNotice, withSilence(0, reportOutage(2*day-time.Hour)), probed}, cause: types.AutoMoveCauseShutdown, earliest: -2 * day, latest: -day, targets: []string{"new.test", "partner.test"},
		},
		"a notice of a relay that nobody probes": {
			edits: edits{oldNotice, withSilence(0, reportOutage(0))}, cause: types.AutoMoveCauseShutdown, earliest: -2 * day, latest: -day, targets: []string{"new.test", "partner.test"},
		},
		"an offline device":          {edits: edits{withSilence(30*day, nil)}},
		"only the device is cut off": {edits: edits{withSilence(30*day, reportOutage(0))}},
		"only a partner is cut off":  {edits: edits{withSilence(0, reportOutage(9*day)), func(input *Input) { clear(input.Connections) }}},
		"a report of an earlier outage": {edits: edits{
			withSilence(0, reportOutage(9*day)), editRelay("old.test", func(relay *Relay) { relay.AskedAt = testTime.Add(-day) }),
		}},
		"an outage of a day":    {edits: edits{withSilence(day, reportOutage(day))}, cause: types.AutoMoveCauseOutage, earliest: 2 * day, latest: 2*day + time.Hour, targets: []string{"partner.test"}},
		"an outage of 4 days":   {edits: edits{withSilence(0, reportOutage(4*day))}, cause: types.AutoMoveCauseOutage, earliest: -day, latest: -day + time.Hour, targets: []string{"partner.test"}},
		"the partner is in use": {edits: edits{withSilence(0, reportOutage(4*day)), withChange("a", 9*day, "me@partner.test")}, cause: types.AutoMoveCauseOutage, earliest: -day, latest: -day + time.Hour},
		"a partner of the other relay": {
			edits: edits{withSilence(0, reportOutage(4*day)), secondAddress, withPartners("old.test", "other.test"), withPartners("other.test", "old.test", "third.test")},
			cause: types.AutoMoveCauseOutage, earliest: -day, latest: -day + time.Hour, targets: []string{"third.test"},
		},
		"a dead relay before its date": {
			edits: edits{withSilence(day, nil), withNotice("old.test", day, "new.test")}, cause: types.AutoMoveCauseShutdown, latest: time.Hour, targets: []string{"new.test", "partner.test"},
		},
		"a dead relay after its date": {
			edits: edits{withSilence(day, nil), withNotice("old.test", 0, "new.test")}, cause: types.AutoMoveCauseShutdown, targets: []string{"partner.test", "new.test"},
		},
		"a partner knows the closing date": {
			edits: edits{withSilence(0, &api.OutageReport{ClosingDate: testTime.Add(-time.Minute)})},
			cause: types.AutoMoveCauseShutdown, earliest: -time.Minute, latest: -time.Minute, targets: []string{"partner.test"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			if test.address == "" {
				test.address = ownAddress
			}
			decision := decideFor(t, test.address, test.edits...)
			if decision.Cause != test.cause || !slices.Equal(decision.Targets, test.targets) || decision.OnlyRemoves != test.onlyRemoves {
				t.Errorf("decision is %+v, expected cause %q, targets %v and OnlyRemoves %t", decision, test.cause, test.targets, test.onlyRemoves)
			}
			if offset := decision.DueAt.Sub(testTime); test.cause != "" && (offset < test.earliest || offset > test.latest) {
				t.Errorf("the move is due in %v, expected %v to %v", offset, test.earliest, test.latest)
			}
		})
	}
}

func TestDecideSchedulesRequests(t *testing.T) {
	askedBefore := func(age time.Duration) inputEdit {
		return editRelay("old.test", func(relay *Relay) { relay.AskedAt = testTime.Add(-age) })
	}
	wasOnline := func(input *Input) {
		input.Connections[ownAddress] = Connection{FailingSince: testTime, WasOnline: true}
	}
	for name, test := range map[string]struct {
		edits    []inputEdit
		expected time.Duration
	}{
		"a working relay":          {nil, day},
		"an unknown relay":         {[]inputEdit{func(input *Input) { clear(input.Relays) }}, 0},
		"the clock was set back":   {[]inputEdit{askedBefore(-time.Hour)}, 0},
		"a failure at the start":   {[]inputEdit{withSilence(0, nil), askedBefore(time.Hour)}, 0},
		"a lost connection":        {[]inputEdit{askedBefore(time.Hour), wasOnline}, restartTolerance},
		"no observer has answered": {[]inputEdit{withSilence(day, nil)}, minAskInterval},
		"there is no observer":     {[]inputEdit{withSilence(day, nil), withPartners("old.test")}, day},
		"the setting is off":       {[]inputEdit{withSilence(day, nil), func(input *Input) { input.State.AutoMove.Set(false, 1) }}, day},
		"no outage is reported":    {[]inputEdit{withSilence(time.Hour, &api.OutageReport{})}, time.Hour},
		"an outage is reported":    {[]inputEdit{withSilence(time.Hour, &api.OutageReport{Duration: 1})}, day},
	} {
		if delay := decideFor(t, ownAddress, test.edits...).AskAt.Sub(testTime); delay != test.expected {
			t.Errorf("%s: the next request is due in %v, expected %v", name, delay, test.expected)
		}
	}
}

func TestAccountsSpreadEvenlyAndByWeight(t *testing.T) {
	const accountCount = 4800
	var hourCounts [48]int
	targetCounts := map[string]int{}
	for index := range accountCount {
		decision := decideFor(t, ownAddress, withNotice("old.test", 32*day, "large.test", "small.test", "stock.test"), func(input *Input) {
			input.Secret = sha256.Sum256(fmt.Append(nil, index))
			input.Relays["old.test"].Notice.Weights = map[string]uint64{"large.test": 3000, "small.test": 1000}
		})
		if decision.DueAt.Before(testTime.Add(maxLeadTime)) {
			t.Fatalf("account %d moves at %v, before the lead time has passed", index, decision.DueAt)
		}
		hourCounts[decision.DueAt.Sub(testTime)/time.Hour]++
		targetCounts[decision.Targets[0]]++
	}
	if slices.Min(hourCounts[:]) < 65 || slices.Max(hourCounts[:]) > 135 {
		t.Errorf("moves per hour are %v, expected about 100 in each", hourCounts)
	}
	if largeCount := targetCounts["large.test"]; len(targetCounts) != 2 || largeCount < 3500 || largeCount > 3700 {
		t.Errorf("first targets are %v, expected large.test and small.test in the ratio 3:1", targetCounts)
	}
}

func TestDevicesAgreeAndStartInTurn(t *testing.T) {
	decideOn := func(device api.ID, now time.Time, suggested ...string) Decision {
		return decideFor(t, ownAddress, withNotice("old.test", 40*day, suggested...), func(input *Input) {
			input.Device, input.Now = device, now
			input.State.PutDevice(account.Device{ID: "laptop"})
			input.State.PutDevice(account.Device{ID: "phone"})
		})
	}
	laptop, phone := decideOn("laptop", testTime, "a.test", "b.test", "c.test"), decideOn("phone", testTime.Add(9*day), "c.test", "a.test", "b.test")
	if !laptop.DueAt.Equal(phone.DueAt) || !slices.Equal(laptop.Targets, phone.Targets) || phone.StartAt.Sub(laptop.StartAt) != siblingDelay {
		t.Errorf("decisions are %+v and %+v, expected them to differ only in StartAt, by %v", laptop, phone, siblingDelay)
	}
}
