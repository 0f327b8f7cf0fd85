package group

import (
	"slices"
	"testing"
	"time"
)

// announceMember changes a member in g, and returns the view of the message that says so.
func announceMember(g *Group, sender, subject int, removed bool, now time.Time) *View {
	g.SetMember(formatFingerprint(subject), removed, now)
	return transmitAt(g, sender, now, BuildMemberHeaders(formatFingerprint(subject), removed))
}

func TestChangeOutlastsAnEarlierOneByAFastClock(t *testing.T) {
	now, fastNow := start.Add(time.Minute), start.Add(time.Hour)
	for _, isAnnounced := range []bool{true, false} {
		fast, correct := newTestGroup(0, 1), newTestGroup(0, 1)
		fast.Rename("first", fastNow)
		correct.Merge(announceMember(fast, 0, 2, false, fastNow), formatFingerprint(1), now, isAnnounced)
		correct.Rename("second", now)
		fast.Merge(announceMember(correct, 1, 2, true, now), formatFingerprint(0), fastNow, true)
		if fast.HasMember(formatFingerprint(2)) || fast.Name != "second" {
			t.Errorf("isAnnounced = %t: group is %+v", isAnnounced, fast)
		}
	}
}

func TestAnnouncementsFromTheFutureApplyInEitherOrder(t *testing.T) {
	now := start.Add(time.Minute)
	for _, offsets := range [][2]time.Duration{{time.Hour, 2 * time.Hour}, {0, time.Hour}, {0, 5 * time.Minute}} {
		sender := newTestGroup(0, 1)
		addition, removal := announceMember(sender, 0, 2, false, now.Add(offsets[0])), announceMember(sender, 0, 2, true, now.Add(offsets[1]))
		for index, views := range [][]*View{{addition, removal}, {removal, addition}} {
			receiver := newTestGroup(0, 1)
			for _, view := range views {
				receiver.Merge(view, formatFingerprint(1), now, true)
			}
			if receiver.HasMember(formatFingerprint(2)) {
				t.Errorf("offsets %v, order %d: the removal is undone", offsets, index)
			}
		}
	}
}

func TestChangeAfterARemovalIsRevertedWhenTheRemovalArrives(t *testing.T) {
	for _, isAfterRemoval := range []bool{true, false} {
		remover, removed, receiver := newTestGroup(0, 1, 2, 3), newTestGroup(0, 1, 2, 3), newTestGroup(0, 1, 2, 3)
		removal, changedAt := announceMember(remover, 0, 1, true, start.Add(2*time.Minute)), start.Add(time.Minute)
		if isAfterRemoval {
			changedAt = start.Add(3 * time.Minute)
		}
		removed.Rename("other", changedAt)
		removed.SetMember(formatFingerprint(4), false, changedAt)
		for _, view := range []*View{announceMember(removed, 1, 2, true, changedAt), removal} {
			receiver.Merge(view, formatFingerprint(3), start.Add(time.Hour), true)
		}
		for _, isReverted := range []bool{receiver.Name == "name", receiver.HasMember(formatFingerprint(2))} {
			if isReverted != isAfterRemoval || !receiver.HasMember(formatFingerprint(4)) {
				t.Fatalf("isAfterRemoval = %t: group is %+v", isAfterRemoval, receiver)
			}
		}
	}
}

func TestRemovalThatARemovedMemberOnlyRelayedIsNotReverted(t *testing.T) {
	remover, other, receiver := newTestGroup(0, 1, 2, 3, 4), newTestGroup(0, 1, 2, 3, 4), newTestGroup(0, 1, 2, 3, 4)
	later := announceMember(other, 4, 2, true, start.Add(2*time.Minute))
	for _, view := range []*View{transmit(other, 1), later, announceMember(remover, 0, 1, true, start.Add(time.Minute))} {
		receiver.Merge(view, formatFingerprint(3), start.Add(time.Hour), true)
	}
	if receiver.HasMember(formatFingerprint(2)) {
		t.Errorf("group is %+v", receiver)
	}
}

func TestDeltaChatsChangesFollowAFastClock(t *testing.T) {
	now, fastNow := start.Add(time.Minute), start.Add(6*time.Minute)
	receiver := newTestGroup(0, 1)
	receiver.SetMember(formatFingerprint(2), false, fastNow)
	receiver.Rename("first", fastNow)
	app := newTestGroup(0, 1)
	app.SetMember(formatFingerprint(2), true, now.Add(61*time.Second))
	app.Rename("second", fastNow)
	view := transmitAt(app, 0, now, BuildMemberHeaders(formatFingerprint(2), true))
	view.IsCausal, view.IsRename, view.LatestSeenAt = false, true, fastNow.Unix()
	if receiver.Merge(view, formatFingerprint(1), now, true); receiver.HasMember(formatFingerprint(2)) || receiver.Name != "second" {
		t.Errorf("group is %+v", receiver)
	}
}

func TestRemovalAboveAFutureTimestampSpreadsWithoutItsNotice(t *testing.T) {
	now, receiver := start.Add(time.Minute), newTestGroup(0, 1)
	receiver.SetMember(formatFingerprint(2), false, now.Add(24*time.Hour))
	sender := receiver.Clone()
	sender.SetMember(formatFingerprint(2), true, now)
	if receiver.Merge(transmit(sender, 0), formatFingerprint(1), now, true); receiver.HasMember(formatFingerprint(2)) {
		t.Errorf("group is %+v", receiver)
	}
}

func TestOwnRemovalRevertsEarlierUnsentChanges(t *testing.T) {
	remover, removed := newTestGroup(0, 1, 2), newTestGroup(0, 1, 2)
	removed.SetMember(formatFingerprint(2), true, start.Add(time.Minute))
	removed.SetMember(formatFingerprint(3), false, start.Add(time.Minute))
	removed.Merge(announceMember(remover, 0, 1, true, start.Add(time.Hour)), formatFingerprint(1), start.Add(time.Hour), true)
	if !removed.HasMember(formatFingerprint(2)) || removed.HasMember(formatFingerprint(3)) {
		t.Errorf("group is %+v", removed)
	}
}

func TestEarlierRemovalUndoesNoAdditionUnderAnyClock(t *testing.T) {
	keepsMember := func(clockOffset time.Duration) bool {
		offline, adder, receiver := newTestGroup(0, 1, 2, 3), newTestGroup(0, 1, 2, 3), newTestGroup(0, 1, 2, 3)
		now := start.Add(time.Hour)
		for _, view := range []*View{
			announceMember(adder, 0, 2, true, now.Add(-4*time.Second)),
			announceMember(adder, 0, 2, false, now.Add(-2*time.Second)),
			announceMember(offline, 3, 2, true, now.Add(-6*time.Second)),
		} {
			receiver.Merge(view, formatFingerprint(1), now.Add(clockOffset), true)
		}
		return receiver.HasMember(formatFingerprint(2))
	}
	for _, offset := range []time.Duration{0, -time.Minute, -24 * time.Hour, 24 * time.Hour} {
		if !keepsMember(offset) {
			t.Errorf("offset %v: the earlier removal has undone the addition", offset)
		}
	}
}

func TestMutualRemovalsConvergeWithTheNextMessages(t *testing.T) {
	now := start.Add(time.Hour)
	views := []*View{announceMember(newTestGroup(0, 1, 2, 3), 0, 1, true, now), announceMember(newTestGroup(0, 1, 2, 3), 1, 0, true, now)}
	first, second := newTestGroup(0, 1, 2, 3), newTestGroup(0, 1, 2, 3)
	for index := range views {
		first.Merge(views[index], formatFingerprint(2), now, true)
		second.Merge(views[1-index], formatFingerprint(3), now, true)
	}
	second.Merge(transmit(first, 2), formatFingerprint(3), now, true)
	first.Merge(transmit(second, 3), formatFingerprint(2), now, true)
	if !slices.Equal(first.ListMembers(), second.ListMembers()) {
		t.Errorf("members are %v and %v, expected the same", first.ListMembers(), second.ListMembers())
	}
}

// Member 3 sends its steps to the observer alone.
func TestRepeatedTimestampStepsPreventNoChange(t *testing.T) {
	target, now := formatFingerprint(2), start.Add(time.Hour)
	remover, observer, pinner := newTestGroup(0, 1, 2, 3), newTestGroup(0, 1, 2, 3), newTestGroup(0, 1, 2, 3)
	pinner.FindMember(target).ChangedAt, pinner.NamedAt = 1<<48, 1<<48
	for range 100 {
		observer.Merge(transmit(pinner, 3), formatFingerprint(1), now, true)
	}
	remover.Merge(transmit(observer, 1), formatFingerprint(0), now, true)
	observer.Merge(announceMember(remover, 0, 2, true, now), formatFingerprint(1), now, true)
	remover.Rename("other", now)
	observer.Merge(transmitAt(remover, 0, now, BuildRenameHeaders("name")), formatFingerprint(1), now, true)
	remover.Merge(transmit(observer, 1), formatFingerprint(0), now, true)
	for _, state := range []*Group{remover, observer} {
		if state.HasMember(target) || state.Name != "other" {
			t.Errorf("the group %q has the members %v, expected \"other\" without %s", state.Name, state.ListMembers(), target)
		}
	}
}

func TestUnannouncedTimestampFromTheFutureCountsOnlyFromASecondMember(t *testing.T) {
	now := start.Add(time.Minute)
	for _, isCausal := range []bool{true, false} {
		sender, receiver := newTestGroup(0, 1, 2, 3), newTestGroup(0, 1, 2, 3)
		sender.SetMember(formatFingerprint(3), true, now.Add(11*time.Minute))
		sender.Rename("other", now.Add(11*time.Minute))
		for index, senderIndex := range []int{0, 0, 2} {
			view := transmit(sender, senderIndex)
			view.IsCausal = isCausal
			receiver.Merge(view, formatFingerprint(1), now, true)
			if isExpected := index == 2; receiver.HasMember(formatFingerprint(3)) == isExpected || (receiver.Name == "other") != isExpected {
				t.Errorf("isCausal = %t: after message %d the group is %+v, expected the changes: %t", isCausal, index, receiver, isExpected)
			}
		}
	}
}
