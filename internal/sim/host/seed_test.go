package host

import (
	"testing"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/population"
)

// openSeedingHost returns a Host that has no relays and no history.
func openSeedingHost(t testing.TB, users *population.Population) *Host {
	t.Helper()
	directory := t.TempDir()
	return &Host{
		settings: Settings{Scenario: users.GetScenario(), Partition: Partition{Count: 1}, Directory: directory},
		users:    users, keyring: openTestKeyring(t, users, directory), network: network.Public(network.PublicOptions{}),
	}
}

// BenchmarkSeedProfile seeds movers of the full event, whose contacts seldom
// recur, and movers of a small population, whose certificates are soon cached.
func BenchmarkSeedProfile(b *testing.B) {
	for _, accounts := range []string{"2000000", "6000"} {
		b.Run("accounts="+accounts, func(b *testing.B) {
			h := openSeedingHost(b, loadPopulation(b, "accounts.count="+accounts))
			var contactCount int
			for id := (DeviceID{}); b.Loop(); id.Device++ {
				id.User = id.Device * 101 % (h.users.GetUserCount() / 6)
				contactCount += len(h.users.ListContacts(id.User))
				if err := h.seedProfile(id); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(contactCount), "µs/contact")
		})
	}
}
