package admission

import "time"

const (
	// accountsPerConnection is the ratio of the default limits: half of the accounts are connected at a time.
	accountsPerConnection = 2
	// diskBytesPerAccount is room for an account's waiting updates and some chat.
	diskBytesPerAccount = 64 << 10
	// overloadPeriod is how long a relay counts as overloaded, so that a daily peak stays visible.
	overloadPeriod = 24 * time.Hour
)

func (g *Gate) isOverloaded() bool {
	overloadedAt := g.overloadedAt.Load()
	return overloadedAt != nil && g.clock.Now().Sub(*overloadedAt).Abs() < overloadPeriod
}

// estimateFreeAccounts returns how many more accounts this machine can serve. It is at least 1,
// so that users who must move still find a relay when all are overloaded.
func (g *Gate) estimateFreeAccounts(activeCount uint64) uint64 {
	if g.isOverloaded() {
		return 1
	}
	servableCount := uint64(g.limits.Connections) * accountsPerConnection
	freeCount := servableCount - min(activeCount, servableCount)
	if g.limits.GetFreeDiskBytes != nil {
		freeCount = min(freeCount, g.limits.GetFreeDiskBytes()/diskBytesPerAccount)
	}
	return max(freeCount, 1)
}
