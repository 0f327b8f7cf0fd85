package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/drainorder"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func applyAccountAction(t *testing.T, relays *relaytest.Network, action relay.AccountAction, login api.Credentials) relay.AccountInfo {
	t.Helper()
	info, err := relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: action, Address: login.Address.String()})
	require.NoError(t, err)
	return info
}

func TestSuspendedAccountCannotOrderADrain(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	suspended, target := api.Credentials{Address: "suspended@relay1.test", Password: "Q7ZK2WMX4JTB6RVC3HNY5DPLGF"}, relays.CreateAccount(1)
	relays.FetchMail(suspended)
	field, err := drainorder.FormatField(suspended, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	require.NoError(t, err)
	for expectedCount, action := range []relay.AccountAction{relay.AccountSuspend, relay.AccountResume} {
		applyAccountAction(t, relays, action, suspended)
		require.NoError(t, relays.SubmitMail(target, slices.Concat(field, relaytest.NewMail(t, target.Address)), suspended.Address))
		relays.WaitUntilSettled()
		if info := applyAccountAction(t, relays, relay.AccountShow, suspended); len(info.ForwardTo) != expectedCount {
			t.Fatalf("after %s, the drain has the targets %v, expected %d", action, info.ForwardTo, expectedCount)
		}
	}
}

func TestBanStopsQueuedMailAndForwards(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	bystander, target := relays.CreateAccount(0), relays.CreateAccount(1)
	submitChat := func(from, to api.Credentials) {
		require.NoError(t, relays.SubmitMail(from, relaytest.NewMail(t, from.Address), to.Address))
	}
	applyAccountAction(t, relays, relay.AccountBan, bystander)
	applyAccountAction(t, relays, relay.AccountResume, bystander)
	relays.Stop(1)
	for _, action := range []relay.AccountAction{relay.AccountBan, relay.AccountDelete} {
		login := relays.CreateAccount(0)
		_, err := relays.API().PutDrain(t.Context(), login, api.DrainRequest{ForwardTo: []address.Address{target.Address}})
		require.NoError(t, err)
		submitChat(login, target)
		submitChat(bystander, target)
		submitChat(bystander, login)
		applyAccountAction(t, relays, action, login)
	}
	relays.Restart(0)
	relays.Restart(1)
	relays.WaitUntil("the queue is empty", func() bool {
		relays.Clock().Jump(time.Second)
		return relays.GetStatus(0).IsSettled()
	})
	if count := len(relays.FetchMail(target)); count != 2 {
		t.Fatalf("the target has %d messages, expected the bystander's 2", count)
	}
}

func TestBlockRefusesDeferredMail(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{TimeScale: 0.02}) // The first retry is over a minute away.
	n := closingNetwork{relays, t, relays.CreateAccount(0), relays.CreateAccount(1)}
	n.announceShutdown(time.Hour)
	n.Clock().Jump(2 * time.Hour)
	n.submitChat(n.sender)
	n.waitForDeferral()
	report, err := n.Server(1).ManageDomain(t.Context(), relay.DomainRequest{Action: relay.DomainBlock, Domain: n.Domain(0)})
	if err != nil || len(report.Queues) > 0 {
		t.Fatalf("the block returned %+v and %v, expected an empty queue", report, err)
	}
}

func TestResumptionAppliesNoOrderAgain(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	owner, target := api.Credentials{Address: "movingaway@relay1.test", Password: "Q7ZK2WMX4JTB6RVC3HNY5DPLGF"}, relays.CreateAccount(1)
	relays.FetchMail(owner)
	field, err := drainorder.FormatField(owner, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	require.NoError(t, err)
	require.NoError(t, relays.SubmitMail(target, slices.Concat(field, relaytest.NewMail(t, target.Address)), owner.Address))
	relays.WaitUntilSettled()
	require.Len(t, applyAccountAction(t, relays, relay.AccountShow, owner).ForwardTo, 1)
	applyAccountAction(t, relays, relay.AccountBan, owner)
	require.Empty(t, applyAccountAction(t, relays, relay.AccountResume, owner).ForwardTo)
}
