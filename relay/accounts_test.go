package relay_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestOperatorManagesAccountsOfARunningRelay(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	directory, sender := relays.Config(0).Directory, relays.CreateAccount(0)
	applyAction := func(action relay.AccountAction) relay.AccountInfo {
		t.Helper()
		info, err := relay.ManageAccount(t.Context(), directory, relay.AccountRequest{Action: action, Address: "Alice"})
		require.NoError(t, err)
		return info
	}
	created := applyAction(relay.AccountCreate)
	alice := api.Credentials{Address: address.Address(created.Address), Password: created.Password}
	for _, step := range []struct {
		action        relay.AccountAction
		expectedState string
		canLogIn      bool
		// expectedCount is the number of messages after one more was sent.
		expectedCount int
	}{
		{relay.AccountShow, "active", true, 1}, {relay.AccountSuspend, "suspended", false, 2}, {relay.AccountBan, "banned", false, 2},
		{relay.AccountResume, "active", true, 3}, {relay.AccountDelete, "deleted", false, 0},
	} {
		applyAction(step.action)
		require.NoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), alice.Address))
		_, loginErr := relaytest.FetchMail(t.Context(), relays.Network(), alice)
		if info := applyAction(relay.AccountShow); info.State != step.expectedState || info.Messages != step.expectedCount || (loginErr == nil) != step.canLogIn {
			t.Fatalf("after %s the account is %+v and a login returns %v, expected %+v", step.action, info, loginErr, step)
		}
		if step.action == relay.AccountResume {
			list, err := relay.ListAccounts(t.Context(), directory, relay.AccountQuery{SortBy: "messages", Limit: 1})
			if err != nil || list.MatchCount != 2 || len(list.Accounts) != 1 || list.Accounts[0].Address != created.Address {
				t.Fatalf("list is %+v with error %v, expected %s as the first of 2", list, err, created.Address)
			}
		}
	}
	for request, expected := range map[relay.AccountRequest]string{
		{Action: relay.AccountCreate, Address: "alice"}: "taken", {Action: relay.AccountCreate, Address: "postmaster"}: "reserved",
		{Action: relay.AccountBan, Address: "nobody"}: "no account", {Action: relay.AccountResume, Address: "alice"}: "deleted",
	} {
		if _, err := relay.ManageAccount(t.Context(), directory, request); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v returned %v, expected an error with %q", request, err, expected)
		}
	}
}
