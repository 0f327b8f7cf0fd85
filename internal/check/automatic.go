package check

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/sim/history"
)

// CounterAutomaticMoves counts the addresses that devices have replaced by themselves.
const CounterAutomaticMoves = "automatic_moves"

// isAutomatic reports whether event is the proposal or the save of an automatic move.
func isAutomatic(event history.Event) bool {
	return (event.Kind == history.ChangeProposed || event.Kind == history.ChangeSaved) && event.Mailbox != 0
}

// groupAutomaticEvents returns the events about each replaced address, in the order of their times.
func (u *user) groupAutomaticEvents() (groups [][]history.Event) {
	byMailbox := map[uint64][]history.Event{}
	for _, event := range u.automaticEvents {
		byMailbox[event.Mailbox] = append(byMailbox[event.Mailbox], event)
	}
	for _, mailbox := range slices.Sorted(maps.Keys(byMailbox)) {
		slices.SortStableFunc(byMailbox[mailbox], func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
		groups = append(groups, byMailbox[mailbox])
	}
	return groups
}

// listAutomaticChanges returns one proposal time and one save time per replaced address,
// however many devices have tried to replace it. A crash can hide the save.
func (u *user) listAutomaticChanges() (starts, ends []time.Duration) {
	for _, events := range u.groupAutomaticEvents() {
		if index := slices.IndexFunc(events, func(event history.Event) bool { return event.Kind == history.ChangeSaved }); index >= 0 {
			events = events[:index+1]
		}
		last := events[len(events)-1]
		start := last.At
		for _, event := range events {
			if event.Kind == history.ChangeProposed && event.Device == last.Device {
				start = event.At
			}
		}
		starts, ends = append(starts, start), append(ends, last.At)
	}
	return starts, ends
}

// checkAutomaticChanges requires that all devices make one change for each address between them.
func (c *Checker) checkAutomaticChanges(owner *user) {
	for _, events := range owner.groupAutomaticEvents() {
		effective := slices.DeleteFunc(slices.Clone(events), func(event history.Event) bool { return event.Kind != history.ChangeSaved })
		// Two devices that act in the same millisecond derive the same change.
		effective = slices.CompactFunc(effective, func(a, b history.Event) bool { return a.Version == b.Version && a.List == b.List })
		for _, event := range events {
			// A crash can hide the save of a proposal, whose new address then shows that it took effect.
			newest, _, _ := strings.Cut(event.Text, ",")
			if owner.hasHadMailbox(history.Digest(newest)) && !slices.ContainsFunc(effective, func(other history.Event) bool {
				return slices.Contains(strings.Split(other.Text, ","), newest)
			}) {
				effective = append(effective, event)
			}
		}
		c.summary.Counters[CounterAutomaticMoves] += int64(min(len(effective), 1))
		if c.summary.Promises.Budget.Checked++; len(effective) > 1 {
			c.reportViolation(&c.summary.Promises.Budget, "the devices of %v made %d automatic changes for one address, from %v", owner, len(effective), moment(events[0].At))
		}
	}
}
