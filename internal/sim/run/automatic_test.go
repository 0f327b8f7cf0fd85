package run

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/observe"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/report"
)

func TestMoveJudgeCountsOnlyOneTimelyReplacement(t *testing.T) {
	t.Parallel()
	users := population.New(loadScenario(t, "automatic-move", "accounts.count=250"))
	findMover := func(isLate bool) (user int) {
		for !users.IsMover(user) || users.IsLate(user) != isLate {
			user++
		}
		return user
	}
	user, lateUser := findMover(false), findMover(true)
	makeList := func(user int, kind history.Kind, at time.Duration, addresses ...address.Address) history.Event {
		event := observe.NewListEvent(kind, cert.RelayList{Addresses: addresses})
		event.User, event.At = uint32(user), at
		return event
	}
	const first, second = "a@relay2.test", "b@relay3.test"
	moved, afterClosing := makeList(user, history.OwnListSeen, time.Minute, first), time.Hour
	makeUpdate := func(version uint32) history.Event {
		return history.Event{Kind: history.UpdateFetched, Peer: uint32(user), Version: version}
	}
	type counts struct{ moved, lateMoved, severalLists, severalSets, received int }
	for name, test := range map[string]struct {
		events   []history.Event
		expected counts
	}{
		"no move":           {[]history.Event{makeList(user, history.OwnListSeen, time.Minute, users.GetInitialList(user).Addresses...)}, counts{}},
		"two devices agree": {[]history.Event{moved, moved, makeUpdate(1), makeUpdate(1)}, counts{moved: 1, received: 1}},
		"only in the audit": {[]history.Event{makeList(user, history.AccountAudited, time.Minute, first)}, counts{received: 1}},
		"after the closing": {[]history.Event{makeList(user, history.OwnListSeen, afterClosing, first)}, counts{received: 1}},
		"late user":         {[]history.Event{makeList(lateUser, history.OwnListSeen, afterClosing, first)}, counts{lateMoved: 1, received: 1}},
		"old address kept":  {[]history.Event{makeList(user, history.OwnListSeen, time.Minute, first, users.GetInitialList(user).Addresses[0])}, counts{received: 1}},
		"abandoned sign-up": {[]history.Event{moved, makeList(user, history.ChangeProposed, time.Minute, second)}, counts{moved: 1, received: 2}},
		"two changes":       {[]history.Event{moved, makeList(user, history.ChangeSaved, time.Minute, second)}, counts{moved: 1, severalLists: 1, received: 2}},
		"two sets":          {[]history.Event{moved, makeUpdate(1), makeUpdate(2)}, counts{moved: 1, severalSets: 1, received: 1}},
	} {
		judge, outcome := newMoveJudge(users), report.NewAutomaticMoves()
		for _, event := range test.events {
			judge.addEvent(event)
		}
		judge.finish(slices.Values([]int{user, lateUser}), outcome)
		actual := counts{outcome.InTime.Moved, outcome.Late.Moved, outcome.SeveralLists, outcome.SeveralSets, int(outcome.Received["relay2.test"] + outcome.Received["relay3.test"])}
		if actual != test.expected || outcome.InTime.Users != 1 || outcome.Late.Users != 1 {
			t.Errorf("%s: outcome is %+v, expected %+v for one user of each kind", name, outcome, test.expected)
		}
	}
}

func TestCalendarJumpsSkipTheirChat(t *testing.T) {
	t.Parallel()
	settings := loadScenario(t, "automatic-sudden-death", "accounts.count=250")
	users, count := population.New(settings), 0.0
	for user := range users.GetUserCount() {
		for _, message := range users.ListSentMessages(user) {
			if count++; settings.SkipCalendarJumps(message.At) != message.At {
				t.Fatalf("a message is due at %v, inside a calendar jump", message.At)
			}
		}
	}
	if expected := settings.Chat.MessagesPerSecond * (settings.Chat.Duration.Duration - settings.SumCalendarJumps()).Seconds(); count < expected/2 || count > 2*expected {
		t.Errorf("the users send %.0f messages, expected about %.0f", count, expected)
	}
}
