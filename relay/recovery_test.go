package relay_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func manageAccount(t *testing.T, relays *relaytest.Network, owner address.Address, action relay.AccountAction) (relay.AccountInfo, error) {
	return relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Address: owner.String(), Action: action})
}

// waitForAction repeats the action while the witness is too slow.
func waitForAction(t *testing.T, relays *relaytest.Network, owner address.Address, action relay.AccountAction, expectedState string) {
	t.Helper()
	waitWithRetries(relays, owner.String()+" is "+expectedState, func() bool {
		info, _ := manageAccount(t, relays, owner, action)
		return info.State == expectedState
	})
}

// requireOnlyOwnerLogsIn tries another password first.
func requireOnlyOwnerLogsIn(t *testing.T, relays *relaytest.Network, owner api.Credentials) {
	t.Helper()
	waitWithRetries(relays, "the owner logs in", func() bool {
		_, err := relays.API().CreateAccount(t.Context(), api.Credentials{Address: owner.Address, Password: owner.Password + "OTHER"})
		require.Error(t, err, "the relay gave %s to another password", owner.Address)
		_, err = relays.API().CreateAccount(t.Context(), owner)
		return err == nil
	})
}

func createIssuedAccount(t *testing.T, relays *relaytest.Network) api.Credentials {
	login, reason := postSignUpLink(t, relays, "dcaccount:https://relay1.test/new")
	require.Empty(t, reason)
	return login
}

func TestLostAddressIsNeverGivenAway(t *testing.T) {
	relays := startRelayWithCopies(t)
	restore := backUpRelay(t, relays)
	absent, named, issued := relays.CreateAccount(0), relays.CreateAccount(0), createIssuedAccount(t, relays)
	waitForCopies(relays)
	restore()
	for _, owner := range []api.Credentials{named, issued} {
		_, err := manageAccount(t, relays, owner.Address, relay.AccountCreate)
		require.Error(t, err)
		requireOnlyOwnerLogsIn(t, relays, owner)
	}
	relays.Clock().Jump(40 * day)
	relays.Restart(0)
	requireOnlyOwnerLogsIn(t, relays, absent)
}

func TestRestoredRelayWithoutAnAnswerDefersOnlyChosenNames(t *testing.T) {
	relays := startRelayWithCopies(t)
	existing := relays.CreateAccount(0)
	restore := backUpRelay(t, relays)
	owner, issued := relays.CreateAccount(0), createIssuedAccount(t, relays)
	waitForCopies(relays)
	relays.Stop(1)
	restore()
	newcomer := api.Credentials{Address: "newcomer@relay1.test", Password: owner.Password}
	for _, login := range []api.Credentials{{Address: owner.Address, Password: owner.Password + "OTHER"}, newcomer} {
		requireLoginRefused(t, relays, login, "try again later")
		_, err := manageAccount(t, relays, login.Address, relay.AccountCreate)
		require.ErrorContains(t, err, "try again later")
	}
	for _, login := range []api.Credentials{existing, issued, createIssuedAccount(t, relays)} {
		relays.FetchMail(login)
	}
	relays.WaitUntil("the status names the witness", func() bool {
		status, err := relays.Server(0).GetFullStatus(t.Context())
		return err == nil && strings.Contains(strings.Join(status.Problems, " "), "no answer from relay2.test")
	})
	relays.Restart(1)
	requireOnlyOwnerLogsIn(t, relays, owner)

	relays.Stop(1)
	_, err := relays.Server(0).AcceptDamage(t.Context())
	require.NoError(t, err)
	requireLoginRefused(t, relays, newcomer, "try again later")
	accepted, err := relays.Server(0).AcceptDamage(t.Context(), relay.AcceptLoss)
	require.NoError(t, err)
	require.Equal(t, []string{"relay2.test"}, accepted.Witnesses)
	relays.FetchMail(newcomer)
}

func TestOperatorBansAndForwardsLostAccounts(t *testing.T) {
	relays := startRelayWithCopies(t)
	restore := backUpRelay(t, relays)
	banned, forwarded := []api.Credentials{relays.CreateAccount(0), createIssuedAccount(t, relays)}, []api.Credentials{relays.CreateAccount(0), createIssuedAccount(t, relays)}
	target := relays.CreateAccount(1)
	waitForCopies(relays)
	restore()
	for index := range banned {
		waitForAction(t, relays, banned[index].Address, relay.AccountBan, "banned")
		requireLoginRefused(t, relays, banned[index], "has disabled the account")
		waitWithRetries(relays, "the forward starts", func() bool {
			_, err := relays.Server(0).SetForward(t.Context(), relay.Forward{Address: forwarded[index].Address.String(), ForwardTo: []string{target.Address.String()}})
			return err == nil
		})
		requireOnlyOwnerLogsIn(t, relays, forwarded[index])
	}
}

func TestRestoreKeepsABanLiftedThatTheWitnessStillHas(t *testing.T) {
	relays := startRelayWithCopies(t)
	resumed := relays.CreateAccount(0)
	waitForAction(t, relays, resumed.Address, relay.AccountBan, "banned")
	waitForCopies(relays)
	relays.Stop(1)
	waitForAction(t, relays, resumed.Address, relay.AccountResume, "active")
	backUpRelay(t, relays)()
	relays.Restart(1)
	waitWithRetries(relays, "the recovery has ended", func() bool { return !relays.Server(0).IsRecovering(t.Context()) })
	relays.FetchMail(resumed)
}

func TestReportedLossRecoversTheCopies(t *testing.T) {
	relays := startRelayWithCopies(t)
	banned, directory := relays.CreateAccount(0), relays.Config(0).Directory
	relays.Stop(0)
	// The rows as of this stop and the later log are what a crash leaves.
	storeDirectory, crashed := filepath.Join(directory, "store"), t.TempDir()
	require.NoError(t, os.CopyFS(crashed, os.DirFS(storeDirectory)))
	relays.Restart(0)
	mails := submitMails(t, relays, banned, 10)
	waitForAction(t, relays, banned.Address, relay.AccountBan, "banned")
	waitForCopies(relays)
	relays.Stop(0)
	for _, name := range []string{"HEAD", "segments"} {
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(crashed, name)), os.Rename(filepath.Join(storeDirectory, name), filepath.Join(crashed, name))))
	}
	require.NoError(t, errors.Join(os.RemoveAll(storeDirectory), os.Rename(crashed, storeDirectory)))
	path, _, offset := findStoredMail(t, directory, mails[5])
	require.NoError(t, os.Truncate(path, int64(offset)))
	relays.Stop(1) // Its position would show the loss too.
	relays.Restart(0)
	require.True(t, relays.Server(0).IsRecovering(t.Context()))
	relays.Restart(1)
	waitForAction(t, relays, banned.Address, relay.AccountShow, "banned")
}

// takeSnapshot copies the store of the running first relay, and returns the function that puts the copy back.
func takeSnapshot(t *testing.T, relays *relaytest.Network) (rollBack func()) {
	storeDirectory, snapshot := filepath.Join(relays.Config(0).Directory, "store"), filepath.Join(t.TempDir(), "store")
	_, err := relays.Server(0).GetStore().GetDisk().Checkpoint(t.Context(), snapshot)
	require.NoError(t, err)
	if marker, err := os.ReadFile(filepath.Join(storeDirectory, "SERVING")); !errors.Is(err, fs.ErrNotExist) {
		require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(snapshot, "SERVING"), marker, 0o600)))
	}
	return func() {
		relays.Stop(0)
		require.NoError(t, errors.Join(os.RemoveAll(storeDirectory), os.Rename(snapshot, storeDirectory)))
		relays.Restart(0)
	}
}

func TestSnapshotOfTheSameRunRecoversTheStatesOfItsAddresses(t *testing.T) {
	r := &witnessedRelay{Network: startRelayWithCopies(t), t: t}
	r.waitForNextGeneration()
	checkRecoveryOfAddresses(t, r.Network, func() func() { return takeSnapshot(t, r.Network) })
}

func TestSnapshotOfTheSameRunReusesNoUID(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	login := relays.CreateAccount(0)
	relays.WaitUntil("the store has the time", func() bool { return relays.Server(0).HasSavedClock(t.Context(), time.Time{}) })
	rollBack := takeSnapshot(t, relays)
	submitMails(t, relays, login, 3)
	before := relays.GetLastCursor(login)
	rollBack()
	skipped := relays.GetLastCursor(login)
	relays.Restart(0)
	if after := relays.GetLastCursor(login); skipped.UID <= before.UID || after != skipped {
		t.Errorf("the cursor went from %+v to %+v and %+v, expected one skip", before, skipped, after)
	}
}

func TestRestoredRelayRecoversItsSettings(t *testing.T) {
	relays := startRelayWithCopies(t)
	manageDomain := func(action relay.DomainAction, domain string) []string {
		report, err := relays.Server(0).ManageDomain(t.Context(), relay.DomainRequest{Action: action, Domain: domain})
		require.NoError(t, err)
		return report.Blocked
	}
	setSignUp := func(mode admission.SignUpMode) admission.SignUpMode {
		settings, err := relays.Server(0).SetSignUp(t.Context(), relay.SignUpSettings{Mode: mode})
		require.NoError(t, err)
		return settings.Mode
	}
	invite := func(revokedLink string) string {
		invitation, err := relays.Server(0).Invite(t.Context(), relay.InvitationRequest{Uses: 1, Lifetime: relay.Duration(1000 * day), RevokedLink: revokedLink})
		require.NoError(t, err)
		return invitation.Link
	}
	closingNetwork{Network: relays, t: t}.announceShutdown(40 * day)
	manageDomain(relay.DomainBlock, "unblocked.test")
	revokedLink := invite("")
	restore := backUpRelay(t, relays)
	_, err := relays.Server(0).SetShutdown(t.Context(), nil)
	require.NoError(t, err)
	manageDomain(relay.DomainUnblock, "unblocked.test")
	manageDomain(relay.DomainBlock, "blocked.test")
	setSignUp(admission.SignUpByInvitation)
	invite(revokedLink)
	validLink := invite("")
	waitForCopies(relays)
	restore()
	waitWithRetries(relays, "the recovery has ended", func() bool { return !relays.Server(0).IsRecovering(t.Context()) })
	require.Nil(t, relays.GetStatus(0).Shutdown)
	require.Equal(t, []string{"blocked.test"}, manageDomain(relay.DomainList, ""))
	require.Equal(t, admission.SignUpByInvitation, setSignUp(""))
	_, reason := postSignUpLink(t, relays, revokedLink)
	require.Contains(t, reason, "without a valid invitation")
	_, reason = postSignUpLink(t, relays, validLink)
	require.Empty(t, reason)
}

func TestRestoredRelayRecoversALaterNotice(t *testing.T) {
	relays := startRelayWithCopies(t)
	restore := backUpRelay(t, relays)
	closingNetwork{Network: relays, t: t}.announceShutdown(400 * day)
	expected := relays.GetStatus(0).Shutdown
	waitForCopies(relays)
	relays.Clock().Jump(time.Hour)
	restore()
	waitWithRetries(relays, "the notice is back", func() bool { return relays.GetStatus(0).Shutdown != nil })
	require.Equal(t, expected, relays.GetStatus(0).Shutdown)
}

func TestRestoredRelayNeitherClosesNorRetiresBeforeAWitnessHasAnswered(t *testing.T) {
	for name, hasDrain := range map[string]bool{"notice": false, "drain": true} {
		t.Run(name, func(t *testing.T) {
			relays := startRelayWithCopies(t)
			var owner api.Credentials
			change := func(isStart bool) {
				var err error
				if !hasDrain {
					_, err = relays.Server(0).SetShutdown(t.Context(), map[bool]*relay.ShutdownNotice{true: {Date: relays.Clock().Now().Add(day)}}[isStart])
				} else {
					_, err = relays.Server(0).SetForward(t.Context(), relay.Forward{Address: owner.Address.String(), ForwardTo: map[bool][]string{true: {"target@relay2.test"}}[isStart]})
				}
				require.NoError(t, err)
			}
			if hasDrain {
				owner = relays.CreateAccount(0)
			}
			change(true)
			restore := backUpRelay(t, relays)
			change(false)
			waitForCopies(relays)
			relays.Stop(1)
			restore()
			relays.Clock().Jump(40 * day)
			relays.WaitUntilSettled()
			require.False(t, relays.Server(0).IsMinimizable(t.Context()))
			relays.Restart(1)
			waitWithRetries(relays, "the change is undone", func() bool { return relays.GetStatus(0).Shutdown == nil && relays.GetStatus(0).Drains == 0 })
			require.Zero(t, relays.GetStatus(0).RetiredAddresses)
		})
	}
}

func TestRecoveredDrainDoesNotInheritTheEndOfAnEarlierOne(t *testing.T) {
	relays := startRelayWithCopies(t)
	owner, first, second := relays.CreateAccount(0), relays.CreateAccount(1), relays.CreateAccount(1)
	setForward := func(forwardTo ...string) {
		_, err := relays.Server(0).SetForward(t.Context(), relay.Forward{Address: owner.Address.String(), ForwardTo: forwardTo})
		require.NoError(t, err)
	}
	setForward(first.Address.String())
	relays.Clock().Jump(20 * day)
	savedAfter := relays.Clock().Now().Add(-day)
	waitWithRetries(relays, "the store has the time", func() bool { return relays.Server(0).HasSavedClock(t.Context(), savedAfter) })
	restore := backUpRelay(t, relays)
	setForward()
	setForward(second.Address.String())
	waitForCopies(relays)
	restore()
	waitWithRetries(relays, "the later drain is back", func() bool { return slices.Contains(getForwardTargets(t, relays, owner), second.Address) })
	info, err := manageAccount(t, relays, owner.Address, relay.AccountShow)
	require.NoError(t, err)
	require.Greater(t, info.DrainEndsAt.Sub(relays.Clock().Now()), 20*day)
}

// The backup also lacks the postmaster's key.
func TestRestoredRelayFollowsALostSubscription(t *testing.T) {
	relays := startRelayWithCopies(t)
	old, current := relays.CreateAccount(0), relays.CreateAccount(1)
	restore, key := backUpRelay(t, relays), certtest.NewUser(t, old.Address)
	request, err := pgpmime.EncryptWithPassword(key.Identity, key.Certificate, []byte("any"), pgpmime.Message{From: old.Address, MessageID: pgpmime.NewMessageID(), Date: time.Now()})
	require.NoError(t, err)
	require.NoError(t, relays.SubmitMail(old, request, notice.Sender("relay1.test")))
	relays.WaitUntil("the postmaster answers", func() bool { return len(relays.FetchMail(old)) == 1 })
	postmaster := readRelayCertificate(t, relays, relays.FetchMail(old)[0])
	sendRelayList(t, relays, old, key.Identity, postmaster, cert.RelayList{Addresses: []address.Address{old.Address}, Version: certtest.InitialVersion + 1}, subscriptionRequest)
	waitForCopies(relays)
	restore()
	waitWithRetries(relays, "the recovery has ended", func() bool { return !relays.Server(0).IsRecovering(t.Context()) })
	sendRelayList(t, relays, current, key.Identity, postmaster, cert.RelayList{Addresses: []address.Address{current.Address}, Version: certtest.InitialVersion + 2}, "")
	waitForAction(t, relays, old.Address, relay.AccountShow, "draining")
}
