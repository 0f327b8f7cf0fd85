package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutdatedCensusNeverAllowsAStop(t *testing.T) {
	now := time.Now()
	status := Status{Shutdown: &ShutdownNotice{Date: now}, Census: &Census{}}
	require.True(t, status.computeVerdict(now).IsSafeToStop)
	for _, status.Census = range []*Census{{}, nil} {
		status.IsCounting = true
		require.Equal(t, Verdict{Reasons: []string{"The accounts are still being counted."}}, status.computeVerdict(now))
		require.Contains(t, listLabels(status), "Count of accounts")
		require.Contains(t, listLabels(status), "Queued deliveries")
	}
}

func listLabels(status Status) (labels []string) {
	for _, row := range status.Summarize() {
		labels = append(labels, row.Label)
	}
	return labels
}

func TestStatusWaitsForTheCensusOnlyIfThatDecidesTheVerdict(t *testing.T) {
	now := time.Now()
	past, future := &ShutdownNotice{Date: now.Add(-time.Hour)}, &ShutdownNotice{Date: now.Add(time.Hour)}
	for name, test := range map[string]struct {
		status   Status
		expected bool
	}{
		"no shutdown":           {Status{}, false},
		"users before the date": {Status{Shutdown: future, RemainingUsers: 1}, false},
		"drains":                {Status{Shutdown: past, Drains: 1}, false},
		"queued mail":           {Status{Shutdown: past, QueuedDeliveries: 1}, false},
		"users after the date":  {Status{Shutdown: past, RemainingUsers: 1, Census: &Census{ActiveUsers: 1}}, true},
		"no users":              {Status{Shutdown: future}, true},
	} {
		test.status.IsCounting = true
		require.Equal(t, test.expected, test.status.needsCensusForVerdict(now), name)
	}
}
