package relay_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// Only the first answer is merged. The next change then has a greater revision than the other witness's newer list.
func TestKnownIssueLaterWitnessWithNewerBlocksIsOverruled(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{ConfigureOptions: func(index int, options *relay.Options) {
		options.KeepsNoCopies = index > 0
		options.WitnessTimeout = time.Minute // A busy machine must not make a witness look silent.
	}})
	manageDomain := func(action relay.DomainAction, domain string) []string {
		report, err := relays.Server(0).ManageDomain(t.Context(), relay.DomainRequest{Action: action, Domain: domain})
		require.NoError(t, err)
		return report.Blocked
	}
	relays.CreateAccount(0)
	waitForCopies(relays)
	restore := backUpRelay(t, relays)

	// Relay 2 gets its earlier store back, as if it had missed the block.
	directory, copied := relays.Config(2).Directory, t.TempDir()
	relays.Stop(2)
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, "admin")), os.CopyFS(copied, os.DirFS(directory))))
	relays.Restart(2)
	manageDomain(relay.DomainBlock, "lost.test")
	waitForCopies(relays)
	for index := range 3 {
		relays.Stop(index)
	}
	require.NoError(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(copied))))
	relays.Restart(2)

	restore()
	manageDomain(relay.DomainBlock, "later.test")
	relays.Restart(1)
	waitWithRetries(relays, "the recovery has ended", func() bool { return !relays.Server(0).IsRecovering(t.Context()) })
	blocked := manageDomain(relay.DomainList, "")
	require.Contains(t, blocked, "later.test")
	knownissue.ExpectFailure(t, slices.Contains(blocked, "lost.test"), "the blocked domains are %q, expected lost.test too", blocked)
}
