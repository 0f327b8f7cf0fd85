package relay_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/relay"
)

// The list of blocked domains is one setting, so the later revision replaces all of the witness's copy.
func TestKnownIssueSettingChangedAfterARestoreReplacesTheLostOne(t *testing.T) {
	relays := startRelayWithCopies(t)
	manageDomain := func(action relay.DomainAction, domain string) []string {
		report, err := relays.Server(0).ManageDomain(t.Context(), relay.DomainRequest{Action: action, Domain: domain})
		require.NoError(t, err)
		return report.Blocked
	}
	relays.CreateAccount(0)
	waitForCopies(relays)
	restore := backUpRelay(t, relays)
	manageDomain(relay.DomainBlock, "lost.test")
	waitForCopies(relays)
	relays.Stop(1)
	restore()
	require.True(t, relays.Server(0).IsRecovering(t.Context()))
	manageDomain(relay.DomainBlock, "later.test")
	relays.Restart(1)
	waitWithRetries(relays, "the recovery has ended", func() bool { return !relays.Server(0).IsRecovering(t.Context()) })
	blocked := manageDomain(relay.DomainList, "")
	require.Contains(t, blocked, "later.test")
	knownissue.ExpectFailure(t, slices.Contains(blocked, "lost.test"), "the blocked domains are %q, expected lost.test too", blocked)
}
