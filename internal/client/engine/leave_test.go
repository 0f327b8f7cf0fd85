package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/relay/relaytest"
)

func announceClosing(t *testing.T, relays *relaytest.Network, relayIndex int, suggested ...string) {
	t.Helper()
	_, err := relays.Server(relayIndex).SetShutdown(t.Context(), &api.ShutdownNotice{Date: relays.Clock().Now().Add(40 * 24 * time.Hour), SuggestedRelays: suggested})
	require.NoError(t, err)
}

// startMoveOnSibling returns a device that has a shutdown notice, and does not know that its sibling has moved to relay3.test.
func startMoveOnSibling(t *testing.T) (laptop *testDevice) {
	relays, laptop, _ := startChat(t, 3)
	phone := laptop.linkSibling()
	announceClosing(t, relays, 0, "relay2.test")
	relays.WaitUntilSettled()
	syncInTurn(phone, laptop)
	if notices, err := laptop.ListShutdownNotices(); err != nil || len(notices) != 1 {
		t.Fatalf("ListShutdownNotices = %v, %v; expected one notice", notices, err)
	}
	phone.moveTo(2)
	return laptop
}

func TestStatusAdvisesNoMoveAfterThatOfASibling(t *testing.T) {
	status, err := startMoveOnSibling(t).GetStatus(t.Context())
	if err != nil || len(status.Shutdowns) > 0 || !slices.Equal(listDomains(status.Addresses), []string{"relay3.test"}) {
		t.Errorf("GetStatus = %+v, %v; expected the sibling's address and no notice", status, err)
	}
}

func TestStatusReportsNoProblemWithTheCompleteMoveOfASibling(t *testing.T) {
	t.Parallel()
	for _, hasReadRecord := range []bool{false, true} {
		t.Run(fmt.Sprint("hasReadRecord ", hasReadRecord), func(t *testing.T) {
			relays, laptop, _ := startChat(t, 3)
			phone := laptop.linkSibling()
			announceClosing(t, relays, 0, "relay3.test")
			relays.WaitUntilSettled()
			syncInTurn(phone, laptop)
			result, err := phone.ReplaceAddresses(t.Context(), "", types.MoveOptions{})
			if err != nil || result.State != types.ChangeStateQueued {
				t.Fatalf("ReplaceAddresses = %+v, %v; expected a queued change", result, err)
			}
			if hasReadRecord {
				require.NoError(t, laptop.Moves.MergeAccountRecord(t.Context()))
			}
			status, err := laptop.GetStatus(t.Context())
			if err != nil || status.State != result.State || status.Problem != "" || len(status.Drains) != 1 || !status.Drains[0].Forwarding {
				t.Errorf("GetStatus = %+v, %v; expected a queued change with a confirmed drain", status, err)
			}
		})
	}
}

func TestLeavingNamesTheRelayThatCannotBeAsked(t *testing.T) {
	relays, alice, _ := startChat(t, 2)
	announceClosing(t, relays, 0, "relay2.test")
	relays.Stop(0)
	if _, err := alice.ReplaceAddresses(t.Context(), "", types.MoveOptions{}); !errors.Is(err, ErrNoSuggestion) || !strings.Contains(err.Error(), "relay1.test") {
		t.Errorf("ReplaceAddresses = %v, expected ErrNoSuggestion with the failure of relay1.test", err)
	}
}

func TestLeavingKeepsTheMoveOfASibling(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*testDevice) (types.ChangeResult, error){
		"before the relay is picked": func(d *testDevice) (types.ChangeResult, error) {
			return d.ReplaceAddresses(t.Context(), "", types.MoveOptions{})
		},
		"after the relay is picked": func(d *testDevice) (types.ChangeResult, error) {
			return d.changeList(t.Context(), changeOptions{}, func(ctx context.Context) (*move.SavedChange, error) {
				return d.Moves.LeaveRelays(ctx, []string{"relay1.test"}, "relay2.test", types.MoveOptions{})
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := leave(startMoveOnSibling(t))
			if err != nil || result.State != types.ChangeStateUnchanged || !slices.Equal(listDomains(result.Addresses), []string{"relay3.test"}) {
				t.Errorf("result is %+v, %v; expected the sibling's address, unchanged", result, err)
			}
		})
	}
}

func TestLeavingKeepsTheAddressesOnOtherRelays(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ suggested, expected []string }{
		"an unused relay is suggested": {[]string{"relay2.test", "relay4.test"}, []string{"relay4.test", "relay3.test", "relay2.test"}},
		"only a used one is":           {[]string{"relay2.test"}, []string{"relay3.test", "relay2.test"}},
	} {
		t.Run(name, func(t *testing.T) {
			relays, alice, _ := startChat(t, 4)
			for _, domain := range []string{"relay2.test", "relay3.test"} {
				_, err := alice.AddAddress(t.Context(), domain)
				require.NoError(t, err)
			}
			announceClosing(t, relays, 0, test.suggested...)
			if _, err := alice.ReplaceAddresses(t.Context(), "", types.MoveOptions{RetireLocator: true}); err == nil {
				t.Error("the locator is retired, although it names an address that stays")
			}
			result, err := alice.ReplaceAddresses(t.Context(), "", types.MoveOptions{})
			if err != nil || !slices.Equal(listDomains(result.Addresses), test.expected) {
				t.Errorf("ReplaceAddresses = %+v, %v; expected addresses on %v", result, err, test.expected)
			}
		})
	}
}
