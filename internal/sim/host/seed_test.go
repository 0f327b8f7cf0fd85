package host

import (
	"testing"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/scenario"
)

// BenchmarkSeedProfile seeds movers of the full event, where few contacts recur.
func BenchmarkSeedProfile(b *testing.B) {
	settings, err := scenario.Load("../../../scenarios/vostok")
	if err != nil {
		b.Fatal(err)
	}
	users := population.New(settings)
	h := &Host{
		settings: Settings{Scenario: settings, Partition: Partition{Count: 1}, Directory: b.TempDir()},
		users:    users, keyring: newKeyring(users), network: network.Public(network.PublicOptions{}),
	}
	var contactCount int
	for user := 0; b.Loop(); user += 101 {
		contactCount += len(users.ListContacts(user))
		if err := h.seedProfile(DeviceID{User: user}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(contactCount), "µs/contact")
}
