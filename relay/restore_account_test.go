package relay_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// backUpRelay backs up the first relay, and returns the function that restores it.
func backUpRelay(t *testing.T, relays *relaytest.Network) (restore func(historyDirectories ...string)) {
	t.Helper()
	var archive bytes.Buffer
	directory := relays.Config(0).Directory
	_, err := relay.Backup(t.Context(), directory, &archive)
	require.NoError(t, err)
	return func(historyDirectories ...string) {
		t.Helper()
		relays.Stop(0)
		require.NoError(t, os.RemoveAll(directory))
		_, err = relay.Restore(t.Context(), directory, bytes.NewReader(archive.Bytes()), historyDirectories...)
		require.NoError(t, err)
		relays.Restart(0)
	}
}

func TestOnlyItsOwnerCreatesALostAccountAgain(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	restore := backUpRelay(t, relays)
	_, err := relays.Server(0).SetSignUp(t.Context(), relay.SignUpSettings{Mode: admission.SignUpByInvitation})
	require.NoError(t, err)
	invitation, err := relays.Server(0).Invite(t.Context(), relay.InvitationRequest{Uses: 2, Lifetime: relay.Duration(time.Hour)})
	require.NoError(t, err)
	device, err := client.Create(t.Context(), t.TempDir(), invitation.Link, client.Options{Network: relays.Network()})
	require.NoError(t, err)
	defer func() { require.NoError(t, device.Close()) }()
	linked, _ := postSignUpLink(t, relays, invitation.Link)
	issued, err := relays.Server(0).ListAccounts(t.Context(), relay.AccountQuery{SortBy: "bytes", Limit: 10})
	if err != nil || len(issued.Accounts) != 2 {
		t.Fatalf("ListAccounts returned %+v and %v, expected 2 accounts", issued, err)
	}
	named, err := relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountCreate, Address: "named@relay1.test"})
	require.NoError(t, err)

	restore()
	for _, lost := range issued.Accounts {
		requireLoginRefused(t, relays, api.Credentials{Address: address.Address(lost.Address), Password: named.Password}, "wrong password")
	}
	_, err = relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: relays.Clock().Now().Add(40 * day)})
	require.NoError(t, err)
	requireLoginRefused(t, relays, api.Credentials{Address: "other@relay1.test", Password: named.Password}, "accepts no new accounts")
	relays.FetchMail(linked)
	relays.FetchMail(api.Credentials{Address: address.Address(named.Address), Password: named.Password})
	err = device.Sync(t.Context())
	require.NoError(t, err)
}

func TestRepeatedSignUpCreatesOneAccount(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	for range 2 {
		_, err := relays.API().AcceptInvitation(t.Context(), api.Credentials{Address: "proposed@relay1.test", Password: "Q7ZK2WMX4JTB6RVC3HNY5DPLGF"}, "")
		require.NoError(t, err)
	}
	if listed, err := relays.Server(0).ListAccounts(t.Context(), relay.AccountQuery{SortBy: "bytes", Limit: 10}); err != nil || len(listed.Accounts) != 1 {
		t.Fatalf("ListAccounts returned %+v and %v, expected 1 account", listed, err)
	}
}

func TestMinimalRelayCreatesNoLostAccount(t *testing.T) {
	t.Parallel()
	n := closingNetwork{Network: relaytest.Start(t, 1, relaytest.Options{}), t: t}
	restore := backUpRelay(t, n.Network)
	lost, err := n.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountCreate, Address: "lost@relay1.test"})
	require.NoError(t, err)
	restore()
	n.announceShutdown(40 * day)
	n.switchToMinimalRelay()
	requireLoginRefused(t, n.Network, api.Credentials{Address: address.Address(lost.Address), Password: lost.Password}, "retired")
}
