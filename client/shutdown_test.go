package client_test

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
)

func (f *moveFixture) announceShutdown(relayIndex int, suggested ...string) client.ShutdownNotice {
	date := f.Clock().Now().Add(40 * 24 * time.Hour).UTC().Truncate(time.Second)
	_, err := f.Server(relayIndex).SetShutdown(f.t.Context(), &relay.ShutdownNotice{Date: date, SuggestedRelays: suggested})
	f.requireSuccess(err)
	f.WaitUntilSettled()
	return client.ShutdownNotice{Relay: f.Domain(relayIndex), Date: date, SuggestedRelays: suggested}
}

func (d *recordingDevice) requireNotices(expected ...client.ShutdownNotice) {
	d.fixture.t.Helper()
	d.requireSync()
	if notices := d.requireStatus().Shutdowns; len(notices) != len(expected) || len(expected) > 0 && !reflect.DeepEqual(notices, expected) {
		d.fixture.t.Fatalf("notices are %+v, expected %+v", notices, expected)
	}
}

func TestShutdownNoticeIsShownUntilWithdrawalOrMove(t *testing.T) {
	f := startMoveFixture(t, 2)
	user := f.createUser(0)
	user.requireNotices(f.announceShutdown(0))
	if _, err := user.SuggestRelay(t.Context()); !errors.Is(err, client.ErrNoSuggestion) {
		t.Fatalf("SuggestRelay returned %v, expected ErrNoSuggestion", err)
	}
	_, err := f.Server(0).SetShutdown(t.Context(), nil)
	f.requireSuccess(err)
	f.WaitUntilSettled()
	user.requireNotices()

	user.requireNotices(f.announceShutdown(0, f.Domain(1)))
	f.Stop(0)
	suggested, err := user.SuggestRelay(t.Context())
	f.requireSuccess(err)
	f.Restart(0)
	f.requireQueued(user.Move(t.Context(), suggested, client.MoveOptions{}))
	user.requireNotices()
}

func TestSuggestionsSpreadInProportionToFreeAccounts(t *testing.T) {
	testutil.SkipIfShort(t)
	f := startMoveFixture(t, 6)
	user := f.createUser(0)
	for index, limit := range map[int]int{1: 300, 2: 100, 3: 0} {
		f.Reconfigure(index, func(config *relay.Config) { config.Limits.Accounts = limit })
	}
	f.announceShutdown(4)
	f.Stop(5)
	f.announceShutdown(0, f.Domain(1), f.Domain(2), f.Domain(3), f.Domain(4), f.Domain(5))
	counts := map[string]int{}
	for range 600 {
		suggested, err := user.SuggestRelay(t.Context())
		f.requireSuccess(err)
		counts[suggested]++
	}
	// The bounds are seven standard deviations from the expected 450.
	if len(counts) != 2 || counts[f.Domain(1)] < 375 || counts[f.Domain(1)] > 525 || counts[f.Domain(2)] == 0 {
		t.Fatalf("suggestions are %v, expected relay2.test and relay3.test in the ratio 3:1", counts)
	}
}
