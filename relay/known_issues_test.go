package relay_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestKnownIssueOldCopyServesWithoutAWitness(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]func(*testing.T){
		"a stranger takes a chosen name":       checkTakeoverOfAChosenName,
		"a chosen name is locked out":          checkLockoutOfAChosenName,
		"a second restore lowers UIDs":         checkUIDsAfterASecondRestore,
		"a restore after crashes lowers UIDs":  checkUIDsAfterCrashesAndARestore,
		"a copy from before the growth serves": checkCopyFromBeforeTheGrowth,
		"a drain is lost":                      checkDrainAfterARestore,
		"a stopped drain returns":              checkStoppedDrainAfterARollback,
	} {
		t.Run(name, check)
	}
}

func checkTakeoverOfAChosenName(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	restore := backUpRelay(t, relays)
	stranger := relays.CreateAccount(0)
	stranger.Password += "OTHER"
	restore()
	_, err := relays.API().CreateAccount(t.Context(), stranger)
	knownissue.ExpectFailure(t, err != nil, "the relay gave %s to another password", stranger.Address)
}

func checkLockoutOfAChosenName(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	restore := backUpRelay(t, relays)
	owner := relays.CreateAccount(0)
	restore()
	_, err := relays.Server(0).SetSignUp(t.Context(), relay.SignUpSettings{Mode: admission.SignUpByInvitation})
	require.NoError(t, err)
	_, err = relays.API().CreateAccount(t.Context(), owner)
	knownissue.ExpectFailure(t, err == nil, "the owner's login returned %v", err)
}

func checkUIDsAfterASecondRestore(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	alice, historyDirectory := relays.CreateAccount(0), t.TempDir()
	restore := backUpRelay(t, relays)
	restore(historyDirectory)
	restore(historyDirectory)
	before := relays.GetLastCursor(alice)
	restore(t.TempDir())
	after := relays.GetLastCursor(alice)
	knownissue.ExpectFailure(t, after.UID >= before.UID, "the cursor went from %+v to %+v", before, after)
}

func checkUIDsAfterCrashesAndARestore(t *testing.T) {
	t.Parallel()
	const crashCount = 90
	relays := relaytest.Start(t, 1, relaytest.Options{})
	alice, restore := relays.CreateAccount(0), backUpRelay(t, relays)
	for range crashCount {
		relays.Stop(0)
		require.NoError(t, os.WriteFile(filepath.Join(relays.Config(0).Directory, "store", "SERVING"), nil, 0o600))
		relays.Restart(0)
	}
	before := relays.GetLastCursor(alice)
	restore(t.TempDir())
	after := relays.GetLastCursor(alice)
	knownissue.ExpectFailure(t, after.UID >= before.UID, "the cursor went from %+v to %+v", before, after)
}

func checkCopyFromBeforeTheGrowth(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	login, directory, copyDirectory := relays.CreateAccount(0), relays.Config(0).Directory, t.TempDir()
	relays.Stop(0)
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, "admin")), os.CopyFS(copyDirectory, os.DirFS(directory))))
	_, err := relay.Grow(t.Context(), directory, [relay.NodeCount]string{"node1.test:7400", "node2.test:7400", "node3.test:7400"})
	require.NoError(t, errors.Join(err, os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(copyDirectory))))
	relays.Restart(0)
	err = relays.SubmitMail(login, relaytest.NewMail(t, login.Address), login.Address)
	knownissue.ExpectFailure(t, err != nil, "the copy accepts mail without the other nodes")
}

func checkDrainAfterARestore(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	mover, target, sender := relays.CreateAccount(0), relays.CreateAccount(0), relays.CreateAccount(0)
	restore := backUpRelay(t, relays)
	_, err := relays.API().PutDrain(t.Context(), mover, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	require.NoError(t, err)
	restore()
	require.NoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), mover.Address))
	relays.WaitUntilSettled()
	count := len(relays.FetchMail(target))
	knownissue.ExpectFailure(t, count == 1, "the new address has %d messages, expected 1", count)
}

// No device connects after the rollback, so none repeats the request that stops the drain.
func checkStoppedDrainAfterARollback(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	owner, target, directory, copyDirectory := relays.CreateAccount(0), relays.CreateAccount(1), relays.Config(0).Directory, t.TempDir()
	_, err := relays.API().PutDrain(t.Context(), owner, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	require.NoError(t, err)
	relays.Stop(0)
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, "admin")), os.CopyFS(copyDirectory, os.DirFS(directory))))
	relays.Restart(0)
	require.NoError(t, relays.API().DeleteDrain(t.Context(), owner, 2))
	relays.Stop(0)
	require.NoError(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(copyDirectory))))
	relays.RestartWithoutWitnesses(0)
	drainCount := relays.GetStatus(0).Drains
	relays.Clock().Jump(31 * day)
	relays.WaitUntil("every drain has ended", func() bool { return relays.GetStatus(0).RetiredAddresses == drainCount })
	retiredCount := relays.GetStatus(0).RetiredAddresses
	knownissue.ExpectFailure(t, retiredCount == 0, "%d addresses are retired, expected 0", retiredCount)
}
