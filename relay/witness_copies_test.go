package relay_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// startRelayWithCopies returns a network in which the second relay is the witness of the first.
func startRelayWithCopies(t *testing.T) *relaytest.Network {
	t.Parallel()
	return relaytest.Start(t, 2, relaytest.Options{ConfigureOptions: func(index int, options *relay.Options) {
		options.KeepsNoCopies = index > 0
		options.WitnessTimeout = time.Minute // A busy machine must not make the witness look silent.
	}})
}

// waitWithRetries also passes the backoffs that follow a timeout on a busy machine. Its jumps add up to less than a drain.
func waitWithRetries(relays *relaytest.Network, description string, condition func() bool) {
	checkCount := 0
	relays.WaitUntil(description, func() bool {
		if checkCount++; checkCount%100 == 0 && checkCount <= 10_000 {
			relays.Clock().Jump(10 * time.Minute)
		}
		return condition()
	})
}

func waitForCopies(relays *relaytest.Network) {
	waitWithRetries(relays, "the witness has the copies", func() bool { return relays.Server(0).CountPendingCopies() == 0 })
}

func TestChosenNameKeepsItsPasswordAcrossARestore(t *testing.T) {
	relays := startRelayWithCopies(t)
	restore := backUpRelay(t, relays)
	owner := relays.CreateAccount(0)
	waitForCopies(relays)
	restore()
	_, err := relays.Server(0).SetSignUp(t.Context(), relay.SignUpSettings{Mode: admission.SignUpByInvitation})
	require.NoError(t, err)
	stranger := api.Credentials{Address: owner.Address, Password: owner.Password + "OTHER"}
	// A login that meets no answer from the witness is refused too, since sign-up is closed.
	waitWithRetries(relays, "the stranger's login has brought the account back", func() bool {
		if _, err := relays.API().CreateAccount(t.Context(), stranger); err == nil {
			t.Fatalf("the relay gave %s to another password", owner.Address)
		}
		_, err := relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Address: owner.Address.String(), Action: relay.AccountShow})
		return err == nil
	})
	_, err = relays.API().CreateAccount(t.Context(), owner)
	require.NoError(t, err)
}

func TestRestoredRelayRecoversTheStatesOfItsAddresses(t *testing.T) {
	relays := startRelayWithCopies(t)
	checkRecoveryOfAddresses(t, relays, func() func() {
		restore := backUpRelay(t, relays)
		return func() { restore() }
	})
}

func TestRolledBackRelayRecoversTheStatesOfItsAddresses(t *testing.T) {
	r := &witnessedRelay{Network: startRelayWithCopies(t), t: t}
	r.waitForNextGeneration()
	checkRecoveryOfAddresses(t, r.Network, func() func() {
		rollBack := r.copyDirectory()
		return func() { rollBack(); r.Restart(0) }
	})
}

// checkRecoveryOfAddresses starts and stops a drain and a forward between saveDisk and the call of its result.
func checkRecoveryOfAddresses(t *testing.T, relays *relaytest.Network, saveDisk func() (restore func())) {
	mover, forwarded, returned, unforwarded := relays.CreateAccount(0), relays.CreateAccount(0), relays.CreateAccount(0), relays.CreateAccount(0)
	target, sender := relays.CreateAccount(1), relays.CreateAccount(1)
	drain := api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1}
	_, err := relays.API().PutDrain(t.Context(), returned, drain)
	require.NoError(t, err)
	setForward := func(owner api.Credentials, forwardTo ...string) {
		_, err := relays.Server(0).SetForward(t.Context(), relay.Forward{Address: owner.Address.String(), ForwardTo: forwardTo})
		require.NoError(t, err)
	}
	setForward(unforwarded, target.Address.String())
	restore := saveDisk()
	_, err = relays.API().PutDrain(t.Context(), mover, drain)
	require.NoError(t, err)
	setForward(forwarded, target.Address.String())
	setForward(unforwarded)
	require.NoError(t, relays.API().DeleteDrain(t.Context(), returned, 2))
	waitForCopies(relays)
	restore()
	for _, recipient := range []api.Credentials{mover, forwarded} {
		require.NoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), recipient.Address))
	}
	waitWithRetries(relays, "both messages are forwarded", func() bool { return len(relays.FetchMail(target)) == 2 })
	for _, stopped := range []api.Credentials{returned, unforwarded} {
		info, err := relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Address: stopped.Address.String(), Action: relay.AccountShow})
		if err != nil || len(info.ForwardTo) > 0 || relays.GetStatus(0).Drains != 2 {
			t.Errorf("an address whose drain was stopped is %+v with the error %v, expected no drain", info, err)
		}
	}
}

// getForwardTargets returns nil also for a missing account.
func getForwardTargets(t *testing.T, relays *relaytest.Network, owner api.Credentials) []address.Address {
	info, _ := relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Address: owner.Address.String(), Action: relay.AccountShow})
	return info.ForwardTo
}

// An operator's commands have no version.
func TestRestoredRelayRecoversEachChangeOfItsOperator(t *testing.T) {
	relays := startRelayWithCopies(t)
	first, second := relays.CreateAccount(1).Address, relays.CreateAccount(1).Address
	run := func(owner api.Credentials, command string) (err error) {
		forward := relay.Forward{Address: owner.Address.String()}
		switch command {
		case "drain":
			_, err = relays.API().PutDrain(t.Context(), owner, api.DrainRequest{ForwardTo: []address.Address{first}, Version: 1})
		case "ban", "resume":
			_, err = relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Address: forward.Address, Action: relay.AccountAction(command)})
		default:
			forward.ForwardTo = map[string][]string{"forward": {first.String()}, "redirect": {second.String()}, "stop": nil}[command]
			_, err = relays.Server(0).SetForward(t.Context(), forward)
		}
		return err
	}
	cases := []struct {
		beforeBackup, afterBackup string
		expected                  []address.Address
	}{
		{"forward", "redirect", []address.Address{second}},
		{"forward stop", "redirect", []address.Address{second}},
		{"drain", "redirect", []address.Address{second}},
		{"drain", "stop", nil},
		{"drain stop", "drain", []address.Address{first}},
		{"", "forward ban resume", nil},
		{"forward", "ban resume", nil},
	}
	var owners []api.Credentials
	for index, test := range cases {
		owners = append(owners, relays.CreateAccount(0))
		for command := range strings.FieldsSeq(test.beforeBackup) {
			require.NoError(t, run(owners[index], command))
		}
	}
	restore := backUpRelay(t, relays)
	for index, test := range cases {
		for command := range strings.FieldsSeq(test.afterBackup) {
			require.NoError(t, run(owners[index], command))
		}
	}
	waitForCopies(relays)
	restore()
	for index, test := range cases {
		waitWithRetries(relays, fmt.Sprintf("the targets after %q and %q are %v", test.beforeBackup, test.afterBackup, test.expected), func() bool {
			return slices.Equal(getForwardTargets(t, relays, owners[index]), test.expected)
		})
	}
}

// The owner has left, so only mail tells the relay of the address.
func TestRestoredRelayForwardsForAnAccountThatIsNewerThanTheBackup(t *testing.T) {
	relays := startRelayWithCopies(t)
	restore := backUpRelay(t, relays)
	mover, target, sender := relays.CreateAccount(0), relays.CreateAccount(1), relays.CreateAccount(1)
	_, err := relays.Server(0).SetForward(t.Context(), relay.Forward{Address: mover.Address.String(), ForwardTo: []string{target.Address.String()}})
	require.NoError(t, err)
	waitForCopies(relays)
	restore()
	require.NoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), mover.Address))
	waitWithRetries(relays, "the message is forwarded", func() bool { return len(relays.FetchMail(target)) == 1 })
	if messages := relays.FetchMail(mover); len(messages) != 1 {
		t.Errorf("the owner's login finds %d messages, expected 1", len(messages))
	}
}

func TestRestoredRelayRecoversRestrictionsAndBansDeletedAccounts(t *testing.T) {
	relays := startRelayWithCopies(t)
	manageAccount := func(owner api.Credentials, action relay.AccountAction) string {
		info, err := relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Address: owner.Address.String(), Action: action})
		require.NoError(t, err)
		return info.State
	}
	suspended, banned, resumed, deleted := relays.CreateAccount(0), relays.CreateAccount(0), relays.CreateAccount(0), relays.CreateAccount(0)
	manageAccount(resumed, relay.AccountBan)
	restore := backUpRelay(t, relays)
	deletedNewer := relays.CreateAccount(0)
	for owner, action := range map[api.Credentials]relay.AccountAction{
		suspended: relay.AccountSuspend, banned: relay.AccountBan, resumed: relay.AccountResume, deleted: relay.AccountDelete, deletedNewer: relay.AccountDelete,
	} {
		manageAccount(owner, action)
	}
	waitForCopies(relays)
	restore()
	_, _ = relays.API().CreateAccount(t.Context(), deletedNewer) // The ban may precede the reply.
	for owner, expected := range map[api.Credentials]string{suspended: "suspended", banned: "banned", resumed: "active", deleted: "banned", deletedNewer: "banned"} {
		waitWithRetries(relays, fmt.Sprintf("%s is %s", owner.Address, expected), func() bool { return manageAccount(owner, relay.AccountShow) == expected })
	}
}

// The login creates the account, so no mail for it is deferred, and nothing reports it again.
func TestRestoredRelayRepeatsALookupThatNoWitnessHasAnswered(t *testing.T) {
	relays := startRelayWithCopies(t)
	restore := backUpRelay(t, relays)
	mover, target := createIssuedAccount(t, relays), relays.CreateAccount(1)
	_, err := relays.Server(0).SetForward(t.Context(), relay.Forward{Address: mover.Address.String(), ForwardTo: []string{target.Address.String()}})
	require.NoError(t, err)
	waitForCopies(relays)
	restore()
	waitWithRetries(relays, "the recovery has ended", func() bool { return !relays.Server(0).IsRecovering(t.Context()) })
	relays.Stop(1)
	_, err = relays.API().CreateAccount(t.Context(), mover)
	require.NoError(t, err)
	relays.Restart(0)
	relays.Restart(1)
	waitWithRetries(relays, "the forward is back", func() bool { return len(getForwardTargets(t, relays, mover)) == 1 })
}
