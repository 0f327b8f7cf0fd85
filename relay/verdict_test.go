package relay_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/relay"
)

func (n closingNetwork) requireReasons(expected ...string) relay.Verdict {
	n.t.Helper()
	var verdict relay.Verdict
	// A census that was slow is reused for a while.
	n.WaitUntil(fmt.Sprintf("the verdict has the reasons %q", expected), func() bool {
		verdict = *n.getFullStatus().Verdict
		return verdict.IsSafeToStop == (len(expected) == 0) && slices.EqualFunc(verdict.Reasons, expected, strings.Contains)
	})
	return verdict
}

func TestVerdictWaitsForTheAnnouncedDate(t *testing.T) {
	n := startClosingNetwork(t, 90*day)
	n.Clock().Jump(10 * day)
	n.requireReasons("promised this relay until")
	n.Clock().Jump(81 * day)
	n.requireReasons()
}

func TestMailOfAnAbandonedAccountDelaysTheStopByAWeek(t *testing.T) {
	n := startClosingNetwork(t, 10*day)
	n.submitChat(n.sender)
	n.WaitUntilSettled()
	n.Clock().Jump(11 * day)
	n.requireReasons("has not fetched: 1")
	n.Clock().Jump(7 * day)
	n.submitChat(n.sender)
	n.waitForDeferral()
	if note := n.requireReasons().Note; !strings.Contains(note, "minimal relay keeps available: 2") {
		t.Errorf("the note is %q, expected it to count 2 messages", note)
	}
	_, err := n.API().CreateAccount(t.Context(), n.owner)
	require.NoError(t, err)
	n.requireReasons("not moved: 1", "has not fetched: 2")
}

func TestMinimalRelayCountsOnlyMoversAsMoved(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	stayed := api.Credentials{Address: "stayed@relay1.test"}
	info, err := n.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountCreate, Address: stayed.Address.String()})
	require.NoError(t, err)
	stayed.Password = info.Password
	for _, login := range []api.Credentials{n.owner, stayed} {
		_, err = n.API().PutDrain(t.Context(), login, api.DrainRequest{ForwardTo: []address.Address{n.sender.Address}, Version: 1})
		require.NoError(t, err)
	}
	require.NoError(t, n.API().DeleteDrain(t.Context(), stayed, 2))
	n.WaitUntilSettled()
	n.switchToMinimalRelay()
	if status := n.getFullStatus(); !status.IsMinimal || status.Census.MovedUsers != 1 || status.Census.ActiveUsers+status.Census.DormantUsers != 1 {
		t.Errorf("IsMinimal is %v and the census %+v, expected 1 moved and 1 remaining user", status.IsMinimal, status.Census)
	}
}

func TestDrainEndsNoLaterThanTheRelay(t *testing.T) {
	n := startClosingNetwork(t, 3*day)
	closingDate := n.GetStatus(0).Shutdown.Date
	forward, err := n.Server(0).SetForward(t.Context(), relay.Forward{Address: n.owner.Address.String(), ForwardTo: []string{n.sender.Address.String()}})
	require.NoError(t, err)
	info, err := n.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountShow, Address: n.owner.Address.String()})
	if err != nil || !forward.EndsAt.Equal(closingDate) || !info.DrainEndsAt.Equal(closingDate) {
		t.Errorf("the drain ends at %v and %v, with the error %v; expected %v", forward.EndsAt, info.DrainEndsAt, err, closingDate)
	}
}
