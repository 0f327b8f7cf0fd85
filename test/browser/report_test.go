package browser

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/report"
	"example.org/vostok/internal/sim/timeline"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestLandingPageStatesRetentionExactly(t *testing.T) {
	testutil.SkipIfShort(t)
	relays := relaytest.Start(t, 1, relaytest.Options{Configure: func(config *relay.Config) {
		config.Retention.IdleAccount, config.Retention.Chat = relay.Duration(1000*24*time.Hour), relay.Duration(60*time.Hour)
	}})
	openPage(t, relays, "landing-retention", "https://relay1.test/").requireTexts("Deleted after 1000 days", "up to 60 hours")
}

func TestSimulationReportNamesItsOriginExemptionsAndLastingFaults(t *testing.T) {
	testutil.SkipIfShort(t)
	historyDirectory, directory := t.TempDir(), t.TempDir()
	writer, err := history.Create(historyDirectory)
	require.NoError(t, err)
	writer.Append(
		history.Event{Kind: history.FaultFired, Text: "client_lost_device", Peer: 3, Reference: 5 * time.Second, At: 6 * time.Second, Flags: history.Effective | history.OnClient | history.NeverUndone},
		history.Event{Kind: history.UpdateFetched, User: 1, Peer: 2, At: 50 * time.Second})
	host := report.Host{
		Run:       report.Run{Scenario: "faults", HostCount: 1, TimeScale: 1, Commit: "0123456789abcdef0123456789abcdef01234567"},
		StartedAt: time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC), Check: check.NewSummary(), Timeline: timeline.New(time.Minute),
	}
	host.Check.Exemptions["outage"], host.Check.SecondSets["takeover"] = 7, 2
	require.NoError(t, writer.Close())
	require.NoError(t, host.Timeline.AddHistory(historyDirectory, timeline.Periods{}))
	require.NoError(t, report.WriteHost(directory, host))
	merged, err := report.Merge(directory)
	require.NoError(t, err)
	require.NoError(t, merged.Write(directory))
	openPage(t, relaytest.Start(t, 1, relaytest.Options{}), "report", "file://"+filepath.Join(directory, "report.html")).requireTexts(
		"2030-01-31 12:00:00 UTC", "commit "+host.Run.Commit, "Exempt from the checks: 7 deliveries and 2 second sets", "process 3, permanently")
}
