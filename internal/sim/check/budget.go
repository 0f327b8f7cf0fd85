package check

import "example.org/vostok/internal/sim/history"

// checkUploadBudget counts the chunks that the devices of a local mover
// uploaded and did not cancel.
func (c *Checker) checkUploadBudget(owner *user) {
	chunkCount, setCount := 0, 0
	for _, uploaded := range owner.mover.announcements {
		if uploaded.isSent() {
			chunkCount += int(uploaded.chunkCount)
			setCount++
		}
	}
	eligibleCount := len(c.plan.ListEligible(owner.index))
	limit := owner.mover.burstCount * ((eligibleCount + contactsPerChunk - 1) / contactsPerChunk)
	c.summary.Counters[CounterChunks] += int64(chunkCount)
	c.summary.Promises.Budget.Checked += int64(owner.mover.burstCount)
	if chunkCount > limit {
		c.summary.Promises.Budget.addViolation("mover %d sent %d chunks in %d sets; %d bursts to %d contacts allow %d",
			owner.index, chunkCount, setCount, owner.mover.burstCount, eligibleCount, limit)
	}
}

// checkReceivedBudget counts the deliveries to one contact. It catches a second
// set even if no device saw its upload succeed.
func (c *Checker) checkReceivedBudget(recipient *user, sender *mover, updates []update) {
	setCount, decryptedCount := 0, 0
	isDecrypted := false
	for index, current := range updates {
		if index == 0 || current.payload != updates[index-1].payload {
			setCount++
			isDecrypted = false
		} else if current.mailbox == updates[index-1].mailbox {
			c.summary.Counters[CounterRepeatedCopies]++
		}
		if !isDecrypted && current.flags&history.Decrypted != 0 {
			isDecrypted = true
			decryptedCount++
		}
	}
	c.summary.ContactDeliveries += int64(min(setCount, sender.burstCount))
	c.summary.Counters[CounterDecryptedDeliveries] += int64(min(decryptedCount, sender.burstCount))
	if setCount > sender.burstCount {
		c.summary.Promises.Budget.addViolation("contact %d got %d different updates from mover %d for %d bursts",
			recipient.index, setCount, updates[0].mover, sender.burstCount)
	}
}
