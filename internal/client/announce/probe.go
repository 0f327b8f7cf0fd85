package announce

import (
	"slices"
	"time"
)

// ListDecisiveProbes returns the holders whose answers have IsUnprobed. It returns none if the same relays
// would get the upload, with the same first holder, although all of those were cut off.
func (e *Evidence) ListDecisiveProbes(a *Account, answers []Answer, timers Timers, now time.Time) (probes []Mailbox) {
	timers = timers.withDefaults()
	holders, worstCase := e.selectHolders(a, answers, timers, now), slices.Clone(answers)
	for index, answer := range answers {
		if answer.IsUnprobed && slices.Contains(holders, answer.Mailbox) {
			probes, worstCase[index].IsCutOff = append(probes, answer.Mailbox), true
		}
	}
	if len(probes) == 0 {
		return nil
	}
	others := e.selectHolders(a, worstCase, timers, now)
	isSameSet := len(others) == len(holders) && !slices.ContainsFunc(others, func(other Mailbox) bool { return !slices.Contains(holders, other) })
	if isSameSet && others[0] == holders[0] && !slices.Contains(probes, holders[0]) {
		return nil
	}
	return probes
}
