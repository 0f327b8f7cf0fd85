package drain

import (
	"math"
	"time"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/schedule"
	"example.org/vostok/internal/relay/store"
)

// Move is what a minimal relay keeps of the drain of an address. The address is retired there, but
// the drain goes on until it has forwarded the stored mail that a target on another relay lacks.
type Move struct {
	// IsRunning is true if the address still takes new mail for a target.
	IsRunning bool
	// PendingCount counts the queued forwards that the minimal relay repeats.
	PendingCount int
	// LocalBacklogCount counts the targets on this relay whose backlog is dropped, since they are retired too.
	LocalBacklogCount int

	ended *state // nil if the user has not moved
}

// LoadMove reads the drain of holder.
func LoadMove(reader store.Reader, holder account.Account) (move Move, err error) {
	current, err := readState(reader, holder.Address)
	if err != nil || !current.hasMoved(holder) {
		return move, err
	}
	move.IsRunning = len(current.targets) > 0 && holder.State == account.Active
	ended := &state{
		owner: current.owner, version: current.version, destination: current.destination, isLocalMove: current.isLocalMove,
		forwardedUID: current.forwardedUID, generation: current.generation, stripsIDs: current.stripsIDs,
	}
	for _, entry := range current.targets {
		if entry.skippedUID > max(current.deliveredUID, current.fetchedUID) && !current.hasEarlierTarget(entry) { // A minimal relay makes no fetch check.
			entry.missingChat = entry.missingChat.addRange(uidRange{max(current.deliveredUID, current.fetchedUID) + 1, entry.skippedUID})
		}
		ended.forwardedUID = max(ended.forwardedUID, entry.getForwardedUID())
		if isLocal := entry.address.Domain() == current.owner.Domain(); isLocal && entry.hasBacklog() {
			move.LocalBacklogCount++
		} else if !isLocal && entry.lacksMail() {
			move.PendingCount += int(entry.pendingCount)
			// A stock relay drops no repeats, so of the settled mail only the refused goes out again.
			ended.targets = append(ended.targets, target{
				address: entry.address, generation: entry.generation, backlogNext: min(entry.getForwardedUID(), math.MaxUint32-1) + 1, backlogEnd: math.MaxUint32,
				retryState: retryState{
					retryEndUID: min(entry.getSettledUID(), math.MaxUint32-1) + 1, retriedChat: entry.missingChat, retriesSlices: entry.hasRefusedSlice,
				},
			})
		}
	}
	move.ended = ended
	return move, nil
}

// SaveEnded stores the drain as one whose period has ended at now on the expiry clock, if there was one.
func (m Move) SaveEnded(tx *store.Tx, now time.Time) error {
	if m.ended == nil {
		return nil
	}
	if m.ended.hasBacklog() {
		m.ended.endsAt = now
		timers := schedule.New(nil, nil, nil, tableTimers, nil) // Those of the minimal relay run them.
		for _, dueAt := range []time.Time{time.Unix(1, 0), now} {
			timers.Add(tx, dueAt, []byte(m.ended.owner))
		}
	}
	return writeState(tx, m.ended)
}
