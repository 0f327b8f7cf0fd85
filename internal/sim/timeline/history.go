package timeline

import (
	"cmp"
	"time"

	"example.org/vostok/internal/sim/history"
)

// Periods say which chat messages count, and as what.
type Periods struct {
	// IsOnline reports whether a user's devices run throughout.
	IsOnline func(user int) bool
	// Messages that are scheduled before QuietEnd count as quiet, and those
	// from PeakStart to PeakEnd as peak.
	QuietEnd, PeakStart, PeakEnd time.Duration
}

// AddHistory adds the events in the history directory of one host.
func (t *Timeline) AddHistory(directory string, periods Periods) error {
	arrivals := map[[2]uint32]time.Duration{}
	err := history.ReadDirectory(directory, func(event history.Event) {
		switch event.Kind {
		case history.UpdateFetched:
			pair, arrival := [2]uint32{event.User, event.Peer}, cmp.Or(event.Reference, event.At)
			if earlier, found := arrivals[pair]; event.Flags&(history.Injected|history.Unreadable) == 0 && (!found || arrival < earlier) {
				arrivals[pair] = arrival
			}
		case history.ChatStored:
			if periods.IsOnline(int(event.User)) && event.Peer != event.User {
				t.addChat(event.Reference, event.At, periods)
			}
		case history.FaultFired:
			if event.Flags&history.Effective != 0 {
				t.addFaults(Fault{event.Text, event.Reference.Seconds(), event.At.Seconds()})
			}
		}
	})
	for _, arrival := range arrivals {
		t.ContactsReached.Add(t.FindIndex(arrival), 1)
	}
	return err
}

func (t *Timeline) addChat(scheduled, stored time.Duration, periods Periods) {
	index, milliseconds := t.FindIndex(scheduled), max(stored-scheduled, 0).Round(time.Millisecond).Milliseconds()
	t.ChatCount.Add(index, 1)
	t.ChatTotalMilliseconds.Add(index, milliseconds)
	t.ChatMaxMilliseconds.Raise(index, milliseconds)
	if scheduled < periods.QuietEnd {
		t.QuietChat.AddInterval(scheduled, stored)
	} else if scheduled >= periods.PeakStart && scheduled <= periods.PeakEnd {
		t.PeakChat.AddInterval(scheduled, stored)
	}
}
