package timeline

import (
	"cmp"
	"fmt"
	"time"

	"example.org/vostok/internal/sim/history"
)

// Periods say which chat messages count, and as what.
type Periods struct {
	// IsOnline reports whether a user's devices run throughout.
	IsOnline func(user int) bool
	// Domains maps the digest of each relay's domain to the domain.
	Domains map[uint64]string
	// Messages that are scheduled before QuietEnd count as quiet, and those
	// from PeakStart to PeakEnd as peak.
	QuietEnd, PeakStart, PeakEnd time.Duration
}

// AddHistory adds the events in the history directory of one host.
func (t *Timeline) AddHistory(directory string, periods Periods) error {
	arrivals, firstChanges := map[[2]uint32]time.Duration{}, map[uint32]time.Duration{}
	isUnaudited := map[uint32]bool{}
	err := history.ReadDirectory(directory, func(event history.Event) {
		switch event.Kind {
		case history.UpdateFetched:
			pair, arrival := [2]uint32{event.User, event.Peer}, cmp.Or(event.Reference, event.At)
			if earlier, found := arrivals[pair]; event.Flags&(history.Injected|history.Unreadable) == 0 && (!found || arrival < earlier) {
				arrivals[pair] = arrival
			}
		case history.AuditSkipped, history.AuditFailed:
			isUnaudited[event.User] = true
		case history.ChangeSaved:
			t.LastChange = max(t.LastChange, event.At)
		case history.ChangeQueued:
			t.Changes.AddInterval(t.RemoveJumps(event.Reference), t.RemoveJumps(event.At))
			firstChanges[event.User] = min(cmp.Or(firstChanges[event.User], event.At), event.At)
		case history.ChatStored:
			if periods.IsOnline(int(event.User)) && event.Peer != event.User {
				t.addChat(event.Reference, event.At, periods)
			}
		case history.FaultFired:
			if event.Flags&(history.Effective|history.Permanent) != 0 {
				t.AddFaults(t.describeFault(event, periods))
			}
		}
	})
	for pair, arrival := range arrivals {
		if !isUnaudited[pair[0]] { // The report scales the series by the audited share.
			t.ContactsReached.Add(t.FindIndex(arrival), 1)
		}
		t.Work.LastUpdate = max(t.Work.LastUpdate, arrival)
	}
	for _, queuedAt := range firstChanges {
		t.Work.LastArrival = max(t.Work.LastArrival, queuedAt)
	}
	t.Work.MoverCount, t.Work.UpdateCount = len(firstChanges), len(arrivals)
	return err
}

func (t *Timeline) addChat(scheduled, stored time.Duration, periods Periods) {
	index, milliseconds := t.FindIndex(scheduled), max(t.RemoveJumps(stored)-t.RemoveJumps(scheduled), 0).Round(time.Millisecond).Milliseconds()
	t.ChatCount.Add(index, 1)
	t.ChatTotalMilliseconds.Add(index, milliseconds)
	t.ChatMaxMilliseconds.Raise(index, milliseconds)
	if scheduled < periods.QuietEnd {
		t.QuietChat.AddInterval(scheduled, stored)
	} else if scheduled >= periods.PeakStart && scheduled <= periods.PeakEnd {
		t.PeakChat.AddInterval(scheduled, stored)
	}
}

func (t *Timeline) describeFault(event history.Event, periods Periods) Fault {
	fault := Fault{
		Key: event.GetFaultKey(), Kind: event.Text,
		StartSeconds: t.RemoveJumps(event.Reference).Round(time.Millisecond).Seconds(), EndSeconds: t.RemoveJumps(event.At).Round(time.Millisecond).Seconds(),
		Target: periods.Domains[event.Mailbox], IsPermanent: event.Flags&(history.Permanent|history.NeverUndone) != 0,
	}
	switch {
	case event.Flags&history.OnClient != 0:
		fault.Target = fmt.Sprint("client process ", event.Peer)
	case event.Flags&history.OnRegion != 0:
		fault.Target = fmt.Sprint("region ", event.Count)
	case event.List != 0:
		fault.Target += " from " + periods.Domains[event.List]
	case event.Count != 0:
		fault.Target += fmt.Sprint(" node ", event.Count)
	}
	if event.Flags&history.LosesData != 0 && event.Reference == 0 {
		fault.StartSeconds = fault.EndSeconds // An empty disk goes back to before the run.
	}
	return fault
}
