package announce

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
)

const day = 24 * time.Hour

func newAccount(t *testing.T, mailboxes ...address.Address) *Account {
	t.Helper()
	var logins []api.Credentials
	for _, mailbox := range mailboxes {
		logins = append(logins, api.Credentials{Address: mailbox})
	}
	state, err := account.New(logins, nil, modelStart.Add(-time.Hour))
	if err != nil {
		t.Fatal(err)
	}
	return &Account{State: state}
}

func saveChange(t *testing.T, a *Account, at time.Duration, added address.Address, removed ...address.Address) {
	t.Helper()
	change := account.Change{ID: api.ID(fmt.Sprint("change-", at)), Time: account.NewTimestamp(modelStart.Add(at)), Removed: removed}
	if added != "" {
		change.Added = []api.Credentials{{Address: added}}
	}
	if err := a.State.AddChange(change); err != nil {
		t.Fatal(err)
	}
}

// runPassAgainst answers each request with respond, and returns all steps.
func runPassAgainst(t *testing.T, a *Account, at time.Duration, respond func(Step) Result) []Step {
	t.Helper()
	pass, now := NewPass(Timers{}, rand.Reader, true), modelStart.Add(at)
	for steps := []Step(nil); len(steps) < 1000; {
		step, err := pass.Next(a, now)
		if err != nil {
			t.Fatal(err)
		}
		steps = append(steps, step)
		switch step.Action {
		case ActionWait:
			return steps
		case ActionReadRecipients, ActionProbe:
			pass.Apply(a, step, Result{Digest: []byte{1}}, now)
		default:
			pass.Apply(a, step, respond(step), now)
		}
	}
	t.Fatal("the pass does not end")
	return nil
}

func TestFaultyRelayNeitherHangsAPassNorSuppressesTheUpdate(t *testing.T) {
	for name, result := range map[string]func(a *Account) Result{
		"always cancelled": func(*Account) Result { return Result{Status: api.AnnouncementStatus{State: api.StateCancelled}} },
		"unknown state":    func(*Account) Result { return Result{Status: api.AnnouncementStatus{State: "other"}} },
		"always not found": func(*Account) Result { return Result{Err: api.Errorf(api.CodeNotFound, "no")} },
		"future version": func(a *Account) Result {
			return Result{Status: api.AnnouncementStatus{State: api.StateDone, Version: a.State.Version() + 1000}}
		},
		"always a conflict": func(*Account) Result {
			return Result{Status: api.AnnouncementStatus{State: api.StateHeld, Version: 1}, Err: api.Errorf(api.CodeConflict, "no")}
		},
	} {
		a := newAccount(t, "a@old.test")
		saveChange(t, a, 0, "b@new.test")
		for minute := range 100 {
			steps := runPassAgainst(t, a, time.Duration(minute)*time.Minute, func(Step) Result { return result(a) })
			if stage, _ := FindCarrier(a.State); stage != StageSaved || steps[len(steps)-1].Until.IsZero() {
				t.Fatalf("%s: stage is %s, expected saved with a retry", name, stage)
			}
		}
		if count := len(a.State.Announcements); count > 32 {
			t.Errorf("%s: the state has grown to %d announcements", name, count)
		}
	}
}

func TestEndlessChangesDoNotPostponeTheRelease(t *testing.T) {
	w := newWorld(modelSettings{deviceCount: 1, changeCount: 1}, 1, nil)
	for minute := 6; minute < 60; minute += 5 {
		w.schedule(time.Duration(minute)*time.Minute, func() {
			if len(w.devices[0].account.State.ListAddresses()) < api.MaxAddresses {
				w.devices[0].requestChange()
			}
		})
	}
	w.runUntil(modelEnd)
	if sets := w.history.sets; len(sets) > 4 || sets[0].releasedAt > 21*time.Minute+5*time.Second {
		t.Fatalf("%d sets were released, the first at %v; expected at most 4, the first 20 minutes after the first change", len(sets), sets[0].releasedAt)
	}
	if err := w.checkReach(); err != nil {
		t.Fatal(err)
	}
}

func describeDrainSteps(a *Account, at time.Duration) (descriptions []string, steps []DrainStep) {
	steps, _ = PlanDrains(a, Timers{}, false, modelStart.Add(at))
	for _, step := range steps {
		descriptions = append(descriptions, fmt.Sprint(step.Login.Address, " stop=", step.Stop, " ", step.Request.ForwardTo))
	}
	return descriptions, steps
}

// requireDrainSteps checks the due steps, and answers each with endsIn or err.
func requireDrainSteps(t *testing.T, a *Account, at, endsIn time.Duration, err error, expected ...string) {
	t.Helper()
	actual, steps := describeDrainSteps(a, at)
	if !slices.Equal(actual, expected) {
		t.Fatalf("at %v the drain steps are %q, expected %q", at, actual, expected)
	}
	for _, step := range steps {
		ApplyDrain(a, step, api.DrainStatus{ForwardTo: step.Request.ForwardTo, EndsIn: api.Duration(endsIn)}, err, modelStart.Add(at))
	}
}

func TestDrainFollowsAChainAndEndsOnlyWhenTheRelaySaysSo(t *testing.T) {
	a := newAccount(t, "a@one.test")
	saveChange(t, a, 0, "b@two.test", "a@one.test")
	requireDrainSteps(t, a, 0, 30*day, nil, "a@one.test stop=false [b@two.test]")
	requireDrainSteps(t, a, day, 0, nil)
	saveChange(t, a, day, "c@three.test", "b@two.test")
	both := []string{"b@two.test stop=false [c@three.test]", "a@one.test stop=false [c@three.test]"}
	requireDrainSteps(t, a, day, 29*day, nil, both...)
	// The device's clock jumps a year ahead, and the relays disagree.
	requireDrainSteps(t, a, 365*day, 20*day, nil, both...)
	if count := len(a.ListMailboxes()); count != 3 {
		t.Fatalf("the device fetches %d mailboxes, expected 3", count)
	}
	requireDrainSteps(t, a, 386*day, 0, api.Errorf(api.CodeRetired, "ended"), both...)
	if count := len(a.ListMailboxes()); count != 1 {
		t.Fatalf("the device fetches %d mailboxes, expected 1", count)
	}
}

func TestDrainOnADeadRelayIsGivenUpAfter30Days(t *testing.T) {
	a := newAccount(t, "a@one.test")
	saveChange(t, a, 0, "b@two.test", "a@one.test")
	// The first gap is a clock that jumps, and counts as 8 days.
	for _, at := range []time.Duration{0, 365 * day, 372 * day, 379 * day, 386 * day, 388 * day} {
		requireDrainSteps(t, a, at, 0, errUnreachable, "a@one.test stop=false [b@two.test]")
	}
	requireDrainSteps(t, a, 390*day, 0, nil)
}

func TestDrainOfAnAddressThatAMergeBringsBackIsStopped(t *testing.T) {
	a, sibling := newAccount(t, "a@one.test", "b@two.test"), newAccount(t, "a@one.test", "b@two.test")
	saveChange(t, sibling, 0, "", "a@one.test")
	saveChange(t, a, time.Second, "", "b@two.test")
	requireDrainSteps(t, a, time.Second, 30*day, nil, "b@two.test stop=false [a@one.test]")
	a.State.Merge(sibling.State)
	requireDrainSteps(t, a, time.Minute, 30*day, nil, "b@two.test stop=true []", "a@one.test stop=false [b@two.test]")
	requireDrainSteps(t, a, time.Hour, 0, nil)
}

func newChunk(first, count int) api.Chunk {
	chunk := api.Chunk{SEIPDVersion: 2}
	for index := first; index < first+count; index++ {
		chunk.Recipients = append(chunk.Recipients, api.Recipient{Address: address.Address(fmt.Sprintf("%d@a.test", index))})
	}
	return chunk
}

func TestMergeRecipientsKeepsUnknownAndDropsIneligibleContacts(t *testing.T) {
	// The device knows contacts 0 to 159 and selects 0 to 149. A sibling has
	// uploaded 100 to 399.
	contactIndexes := make(map[address.Address]int)
	for index, recipient := range newChunk(0, 160).Recipients {
		contactIndexes[recipient.Address] = index
	}
	own := api.Recipients{Chunks: []api.Chunk{newChunk(0, 150)}, Digest: []byte("own")}
	merged := MergeRecipients(own, api.Recipients{Chunks: []api.Chunk{newChunk(100, 200), newChunk(300, 100)}, Digest: []byte("held")}, contactIndexes)

	if len(merged.Chunks) != 2 || len(merged.Chunks[0].Recipients) != contactsPerChunk || string(merged.Digest) == "own" {
		t.Fatalf("result has %d chunks and the digest %q, expected 2, the first of them full, and a new digest", len(merged.Chunks), merged.Digest)
	}
	actual := slices.Concat(merged.Chunks[0].Recipients, merged.Chunks[1].Recipients)
	expected := slices.Concat(newChunk(0, 150).Recipients, newChunk(160, 240).Recipients)
	if !slices.EqualFunc(actual, expected, func(a, b api.Recipient) bool { return a.Address == b.Address }) {
		t.Errorf("recipients are %v", actual)
	}
}

func TestBudgetHoldsWhenOnlyASiblingKnowsThatAContactMoved(t *testing.T) {
	own := api.Recipients{Chunks: []api.Chunk{newChunk(0, contactsPerChunk)}}
	contactIndexes := make(map[address.Address]int)
	for index, recipient := range own.Chunks[0].Recipients {
		contactIndexes[recipient.Address] = index
	}
	held := api.Recipients{Chunks: []api.Chunk{newChunk(0, contactsPerChunk)}}
	held.Chunks[0].Recipients[0].Address = "0@new.test"
	merged := MergeRecipients(own, held, contactIndexes)
	if len(merged.Chunks) != 1 || merged.Chunks[0].Recipients[contactsPerChunk].Address != "0@new.test" {
		t.Fatalf("result has %d chunks, expected one that includes the new address", len(merged.Chunks))
	}
}

func TestReplacingRecordRelaysNeedsNoAnnouncementButHidesNoMove(t *testing.T) {
	a := newAccount(t, "a@one.test")
	saveChange(t, a, 0, "b@two.test")
	sibling := &Account{State: a.State.Clone()}
	announced := a.State.RequiredVersion()
	if err := a.State.ReplaceRecordRelays("replacement", account.NewTimestamp(modelStart.Add(day)), []string{"r.test"}); err != nil {
		t.Fatal(err)
	}
	replaced := a.State.Version()
	if required := a.State.RequiredVersion(); required != announced || replaced <= announced {
		t.Fatalf("version is %d and required version %d, expected only the first to exceed %d", replaced, required, announced)
	}
	saveChange(t, sibling, time.Hour, "c@three.test")
	a.State.Merge(sibling.State)
	if required := a.State.RequiredVersion(); required <= replaced {
		t.Fatalf("required version is %d, so an announcement at %d would count without the concurrent move", required, replaced)
	}
}

func TestDeviceRepairsAHoldThatTheRelaysClockHasStretched(t *testing.T) {
	a := newAccount(t, "a@old.test")
	saveChange(t, a, 0, "b@new.test")
	status := api.AnnouncementStatus{State: api.StateHeld, Version: a.State.Version(), RecipientsDigest: []byte{1}}
	respond := func(step Step) Result {
		if step.ReleaseAfter != nil {
			status.ReleaseIn = *step.ReleaseAfter
		}
		return Result{Status: status}
	}
	runPassAgainst(t, a, 0, respond)
	status.ReleaseIn = api.Duration(50 * time.Hour)
	runPassAgainst(t, a, 13*time.Minute, respond)
	if releaseIn := time.Duration(status.ReleaseIn); releaseIn != time.Minute {
		t.Fatalf("the release is in %v, expected 1m", releaseIn)
	}
}

func TestEligibilityIgnoresAClockThatIsAheadAndAStaleCorrection(t *testing.T) {
	a := newAccount(t, "a@old.test")
	saveChange(t, a, 0, "b@new.test")
	for _, a.Progress.ClockOffset = range []time.Duration{0, -365 * day} {
		deviceTime := modelStart.Add(365*day + a.Progress.ClockOffset)
		if actual := a.ComputeEligibilityTime(deviceTime); !actual.Equal(modelStart) {
			t.Errorf("at device time %v ages count from %v, expected %v", deviceTime, actual, modelStart)
		}
	}
}

func TestChangeDatedInThePastDoesNotShortenTheNextHold(t *testing.T) {
	a := newAccount(t, "a@old.test")
	saveChange(t, a, 0, "b@new.test")
	a.State.PutAnnouncement(account.Announcement{ID: "first", Generation: 1, ReleasedVersion: a.State.Version()})
	saveChange(t, a, -72*time.Hour, "c@new.test")
	saveChange(t, a, 21*time.Minute, "d@new.test")
	release := Timers{}.withDefaults().findBurst(a.State).release.Sub(modelStart)
	if expected := 21*time.Minute + DefaultHold; release != expected {
		t.Errorf("the release is at %v, expected %v", release, expected)
	}
}

func TestOnlyAnUrgentAmendmentPrecedesTheWriteOfItsOffer(t *testing.T) {
	for releaseIn, expected := range map[time.Duration]Action{2 * time.Minute: ActionAmend, 10 * time.Minute: ActionSyncRecord} {
		a := newAccount(t, "a@old.test")
		a.State.PutDevice(account.Device{ID: "first"})
		a.State.PutDevice(account.Device{ID: "second"})
		saveChange(t, a, 0, "b@new.test")
		status := api.AnnouncementStatus{State: api.StateHeld, Version: a.State.Version(), ReleaseIn: api.Duration(releaseIn), RecipientsDigest: []byte{1}}
		a.State.PutAnnouncement(account.Announcement{ID: "held", Generation: 1, Outbox: "b@new.test", OfferedVersion: status.Version})
		saveChange(t, a, time.Minute, "c@new.test")
		steps := runPassAgainst(t, a, 2*time.Minute, func(step Step) (result Result) {
			for _, host := range step.Hosts {
				result.Copies = append(result.Copies, CopyResult{Host: host, State: a.State.Clone()})
			}
			status.Version = max(status.Version, step.Version)
			result.Status = status
			return result
		})
		var actions []Action
		for _, step := range steps {
			actions = append(actions, step.Action)
		}
		prefix := []Action{ActionSyncRecord, ActionObserve, ActionReadRecipients, expected}
		if len(actions) < len(prefix) || !slices.Equal(actions[:len(prefix)], prefix) || !slices.Contains(actions[1:], ActionSyncRecord) {
			t.Errorf("release in %v: the actions are %v, expected the prefix %v and a second record sync", releaseIn, actions, prefix)
		}
	}
}

func TestSiblingAnnouncementIsAmendedAfterOneRoundOfMerging(t *testing.T) {
	a := newAccount(t, "a@old.test")
	a.State.PutDevice(account.Device{ID: "first"})
	a.State.PutDevice(account.Device{ID: "second"})
	sibling := &Account{State: a.State.Clone()}
	saveChange(t, sibling, 0, "b@sibling.test")
	status := api.AnnouncementStatus{State: api.StateHeld, Version: sibling.State.Version(), ReleaseIn: api.Duration(2 * time.Minute), RecipientsDigest: []byte{1}}
	sibling.State.PutAnnouncement(account.Announcement{ID: "held", Generation: 1, Outbox: "b@sibling.test", OfferedVersion: status.Version})
	saveChange(t, a, time.Minute, "c@new.test")
	var actions []Action
	runPassAgainst(t, a, 10*time.Minute, func(step Step) (result Result) {
		actions = append(actions, step.Action)
		for _, host := range step.Hosts {
			merged := a.State.Clone()
			merged.Merge(sibling.State)
			result.Copies = append(result.Copies, CopyResult{Host: host, State: merged})
		}
		status.Version = max(status.Version, step.Version)
		result.Status = status
		return result
	})
	// The first round names a further host, the sibling's relay.
	if expected := []Action{ActionSyncRecord, ActionObserve, ActionAmend, ActionSyncRecord}; !slices.Equal(
		slices.DeleteFunc(actions, func(action Action) bool { return action == ActionReadRecipients }), expected) {
		t.Errorf("the actions are %v, expected %v", actions, expected)
	}
}

func TestRemainingHoldByAgeOfBurst(t *testing.T) {
	timers, first := Timers{}.withDefaults(), time.Unix(1_800_000_000, 0)
	for age, expected := range map[time.Duration]time.Duration{
		-time.Hour:       20 * time.Minute,
		5 * time.Minute:  15 * time.Minute,
		30 * time.Minute: -10 * time.Minute,
		2 * time.Hour:    12 * time.Minute,
	} {
		if actual := timers.computeRemainingHold(burst{deadline: first.Add(timers.MaxHold)}, first.Add(age)); actual != expected {
			t.Errorf("remaining hold at age %v is %v, expected %v", age, actual, expected)
		}
	}
}
