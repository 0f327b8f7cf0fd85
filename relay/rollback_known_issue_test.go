package relay_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/relay/relaytest"
)

// No device connects after the rollback, so none repeats the request that stops the drain.
func TestKnownIssueRollbackRevivesAStoppedDrain(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	owner, target, directory, copyDirectory := relays.CreateAccount(0), relays.CreateAccount(1), relays.Config(0).Directory, t.TempDir()
	_, err := relays.API().PutDrain(t.Context(), owner, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	requireNoError(t, err)
	relays.Stop(0)
	requireNoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, "admin")), os.CopyFS(copyDirectory, os.DirFS(directory))))
	relays.Restart(0)
	requireNoError(t, relays.API().DeleteDrain(t.Context(), owner, 2))
	relays.Stop(0)
	requireNoError(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(copyDirectory))))
	relays.RestartWithoutWitnesses(0)
	drainCount := relays.GetStatus(0).Drains
	relays.Clock().Jump(31 * day)
	relays.WaitUntil("every drain has ended", func() bool { return relays.GetStatus(0).RetiredAddresses == drainCount })
	retiredCount := relays.GetStatus(0).RetiredAddresses
	knownissue.ExpectFailure(t, retiredCount == 0, "%d addresses are retired, expected 0", retiredCount)
}
