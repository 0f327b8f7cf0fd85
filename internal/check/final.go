package check

import (
	"slices"

	"example.org/vostok/internal/sim/history"
)

// transientCauses have all ended by the final phase, in which every surviving device runs.
var transientCauses = []cause{
	causeSenderOffline, causeHolderDown, causeRecipientDown, causePartition, causeCalendarJump, causeDeviceOffline, causeSenderOfflineAfterLoss,
}

// isEndedByFinalPhase reports whether blocked cannot exempt a delivery that is still missing.
func (c *Checker) isEndedByFinalPhase(blocked cause) bool {
	return (c.options.HasAllFetches || c.beforeFinalPhase != nil) && slices.Contains(transientCauses, blocked)
}

// addToBothPhases calls add for each checker that needs event. The state that a device had
// before the final phase is final only for beforeFinalPhase.
func (c *Checker) addToBothPhases(event history.Event, add func(*Checker, history.Event)) {
	if c.beforeFinalPhase != nil && event.Flags&history.InFinalPhase == 0 {
		add(c.beforeFinalPhase, event)
		switch event.Kind {
		case history.AccountAudited:
			event.Kind = history.OwnListSeen
		case history.ContactAudited, history.ChatAudited:
			return
		}
	}
	add(c, event)
}

// addViolationsBeforeFinalPhase reports the violations that the final phase has repaired.
// For each promise, the verdict with more violations stands.
func (c *Checker) addViolationsBeforeFinalPhase() {
	if c.beforeFinalPhase == nil {
		return
	}
	c.beforeFinalPhase.isUserLost, c.beforeFinalPhase.lostRelays = c.isUserLost, c.lostRelays
	earlier := c.beforeFinalPhase.Finish().Promises.List()
	for index, result := range c.summary.Promises.List() {
		if earlier[index].Violations <= result.Violations {
			continue
		}
		result.Violations, result.Examples = earlier[index].Violations, nil
		for _, example := range earlier[index].Examples {
			result.Examples = append(result.Examples, "before the final phase: "+example)
		}
	}
}
