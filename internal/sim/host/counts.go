package host

import "example.org/vostok/internal/sim/population"

// Counts show the progress of a run. The checker does not use them.
type Counts struct {
	// Profiles is the number of seeded profiles.
	Profiles int
	// Changes is the number of completed changes of relay lists.
	Changes int
	// FailedChanges is the number of attempts to add an address that returned an error.
	FailedChanges int
	// AppliedUpdates is the number of pairs of an online user and a mover in
	// which the former's first device has stored the latter's last list.
	AppliedUpdates int
	// SentMessages is the number of chat messages sent.
	SentMessages int
	// StoredMessages is the number of chat messages stored on their recipients' first devices.
	StoredMessages int
	// AuditedUsers is the number of users whom the audit has finished.
	AuditedUsers int
	// AuditedByClient is the number of those for whom it ran a real client.
	AuditedByClient int
	// SkippedMailboxes is the number of former mailboxes that the audit did not need.
	SkippedMailboxes int
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.Profiles += other.Profiles
	c.Changes += other.Changes
	c.FailedChanges += other.FailedChanges
	c.AppliedUpdates += other.AppliedUpdates
	c.SentMessages += other.SentMessages
	c.StoredMessages += other.StoredMessages
	c.AuditedUsers += other.AuditedUsers
	c.AuditedByClient += other.AuditedByClient
	c.SkippedMailboxes += other.SkippedMailboxes
}

// ComputeExpectedCounts returns the counts of a partition after a complete run.
// AuditedByClient and SkippedMailboxes depend on the run, and stay 0.
func ComputeExpectedCounts(users *population.Population, partition Partition) Counts {
	var counts Counts
	for user := range partition.ScanUsers(users) {
		counts.AuditedUsers++
		counts.Changes += len(users.ListChanges(user))
		counts.SentMessages += len(users.ListSentMessages(user))
		counts.StoredMessages += len(users.ListReceivedMessages(user))
		if users.IsOnline(user) {
			counts.AppliedUpdates += len(users.ListAnnouncers(user))
		}
	}
	for range partition.ScanActiveDevices(users) {
		counts.Profiles++
	}
	return counts
}

// GetCounts returns the progress of this Host.
func (h *Host) GetCounts() Counts {
	h.countsMutex.Lock()
	defer h.countsMutex.Unlock()
	return h.counts
}

func (h *Host) addCounts(increment Counts) {
	h.countsMutex.Lock()
	defer h.countsMutex.Unlock()
	h.counts.Add(increment)
}
