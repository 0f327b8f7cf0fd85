// Package timeline summarizes the course of a simulated run in time series that
// are small and can be merged across hosts. The verdict does not depend on it.
//
// [Timeline.AddHistory] adds what the clients observed, and [Timeline.AddRelays]
// what was sampled from the relays.
package timeline

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/check"
)

const (
	// targetLength is the number of intervals up to the expected end of a run.
	// What happens after maxLength intervals counts in the last one.
	targetLength, maxLength = 120, 360
	// MaxRelayCount is the number of relays whose series are kept.
	MaxRelayCount = 5
	maxFaultCount = 200
)

// Series has one value for each interval since the start of the run.
type Series []int64

// Timeline is the course of a run on one or more hosts.
type Timeline struct {
	// IntervalSeconds is the simulated length of one interval.
	IntervalSeconds int64 `json:"interval_seconds"`
	// Jumps are the calendar jumps, ascending. The series and the faults leave their time out.
	Jumps []Jump `json:"calendar_jumps,omitempty"`
	// ContactsReached counts the first update of a mover in a contact's mailboxes.
	ContactsReached Series `json:"contacts_reached"`
	// The chat series describe messages to online devices, by scheduled time.
	ChatCount             Series `json:"chat_count"`
	ChatTotalMilliseconds Series `json:"chat_total_milliseconds"`
	ChatMaxMilliseconds   Series `json:"chat_max_milliseconds"`
	// QuietChat holds the latencies before the first wave, and PeakChat those
	// while announcements are released.
	QuietChat check.Histogram `json:"quiet_chat"`
	PeakChat  check.Histogram `json:"peak_chat"`
	// Changes holds the times from a user's command until a relay had queued the announcement.
	Changes check.Histogram `json:"changes"`
	Work    Work            `json:"work"`
	// RecordReads counts the reads of all record stores. LastChange is when the last change of a list was saved.
	RecordReads Series        `json:"record_reads,omitempty"`
	LastChange  time.Duration `json:"last_change_nanoseconds,omitempty"`
	// Relays are the relay processes with the highest peak of CPU use.
	Relays []Relay `json:"relays"`
	Faults []Fault `json:"faults"`
}

// Work counts the movers and the contacts reached, and has the time of the last of each.
type Work struct {
	MoverCount  int `json:"mover_count"`
	UpdateCount int `json:"update_count"`
	// LastArrival is when the last mover's first change was queued.
	LastArrival time.Duration `json:"last_arrival_nanoseconds"`
	LastUpdate  time.Duration `json:"last_update_nanoseconds"`
}

// Jump is a step of the calendar. Start includes the earlier jumps.
type Jump struct {
	Start  time.Duration `json:"start_nanoseconds"`
	Length time.Duration `json:"length_nanoseconds"`
}

// Relay is the load of one relay process.
type Relay struct {
	Name string `json:"name"`
	// Backlog is the number of queued deliveries. It is empty if not sampled.
	Backlog Series `json:"backlog"`
	// Millicores is the CPU time per real time, in thousandths.
	Millicores Series `json:"millicores"`
}

// Fault is one fired fault, or several that overlap and have the same Key and Target, as those
// of the client processes of all hosts do. EndSeconds equals StartSeconds if it was never undone.
type Fault struct {
	// Key is that of history.Event.GetFaultKey.
	Key          string  `json:"key"`
	Kind         string  `json:"kind"`
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	// Target names the relay, node or client process, if the fault has one.
	Target      string `json:"target,omitempty"`
	IsPermanent bool   `json:"permanent,omitempty"`
}

// New returns an empty timeline for a run that ends at about the given time.
func New(end time.Duration, jumps ...Jump) *Timeline {
	t := &Timeline{Jumps: jumps}
	t.IntervalSeconds = max(1, int64(math.Ceil(t.RemoveJumps(end).Seconds()/targetLength)))
	return t
}

// RemoveJumps returns a time of the run without the calendar jumps before it.
func (t *Timeline) RemoveJumps(at time.Duration) time.Duration {
	result := at
	for _, jump := range t.Jumps {
		result -= min(max(at-jump.Start, 0), jump.Length)
	}
	return result
}

// GetInterval returns the simulated length of one interval.
func (t *Timeline) GetInterval() time.Duration { return time.Duration(t.IntervalSeconds) * time.Second }

// FindIndex returns the interval that contains a time.
func (t *Timeline) FindIndex(at time.Duration) int {
	return int(min(max(t.RemoveJumps(at)/t.GetInterval(), 0), maxLength-1))
}

func (s *Series) extend(length int) {
	if len(*s) < length {
		*s = append(*s, make(Series, length-len(*s))...)
	}
}

// Add adds value to an interval.
func (s *Series) Add(index int, value int64) {
	s.extend(index + 1)
	(*s)[index] += value
}

// Raise sets an interval to value, if that is greater.
func (s *Series) Raise(index int, value int64) {
	s.extend(index + 1)
	(*s)[index] = max((*s)[index], value)
}

// GetPeak returns the greatest value, or 0.
func (s Series) GetPeak() int64 { return slices.Max(append(Series{0}, s...)) }

// AddRelays keeps the busiest of its relays and the given ones.
func (t *Timeline) AddRelays(relays ...Relay) {
	t.Relays = append(t.Relays, relays...)
	slices.SortFunc(t.Relays, func(a, b Relay) int {
		return cmp.Or(cmp.Compare(b.Millicores.GetPeak(), a.Millicores.GetPeak()), cmp.Compare(a.Name, b.Name))
	})
	t.Relays = t.Relays[:min(len(t.Relays), MaxRelayCount)]
}

// AddFaults keeps the earliest of its faults and the given ones.
func (t *Timeline) AddFaults(faults ...Fault) {
	all := slices.Concat(t.Faults, faults)
	slices.SortFunc(all, func(a, b Fault) int {
		return cmp.Or(cmp.Compare(a.StartSeconds, b.StartSeconds), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Target, b.Target))
	})
	t.Faults = nil
	latest := map[[2]string]int{}
	for _, next := range all {
		identity := [2]string{next.Key, next.Target}
		if index, found := latest[identity]; found && (next.IsPermanent || next.StartSeconds <= t.Faults[index].EndSeconds) {
			if !next.IsPermanent {
				t.Faults[index].EndSeconds = max(t.Faults[index].EndSeconds, next.EndSeconds)
			}
		} else if len(t.Faults) < maxFaultCount {
			latest[identity], t.Faults = len(t.Faults), append(t.Faults, next)
		}
	}
}

// Merge adds the timeline of other hosts of the same run. The zero Timeline is
// that of no hosts.
func (t *Timeline) Merge(other *Timeline) {
	t.IntervalSeconds, t.Jumps = max(t.IntervalSeconds, other.IntervalSeconds), other.Jumps
	for target, source := range map[*Series]Series{
		&t.ContactsReached: other.ContactsReached, &t.ChatCount: other.ChatCount, &t.ChatTotalMilliseconds: other.ChatTotalMilliseconds,
		&t.RecordReads: other.RecordReads,
	} {
		for index, value := range source {
			target.Add(index, value)
		}
	}
	for index, value := range other.ChatMaxMilliseconds {
		t.ChatMaxMilliseconds.Raise(index, value)
	}
	t.LastChange = max(t.LastChange, other.LastChange)
	t.QuietChat.Merge(other.QuietChat)
	t.PeakChat.Merge(other.PeakChat)
	t.Changes.Merge(other.Changes)
	t.Work = Work{
		t.Work.MoverCount + other.Work.MoverCount, t.Work.UpdateCount + other.Work.UpdateCount,
		max(t.Work.LastArrival, other.Work.LastArrival), max(t.Work.LastUpdate, other.Work.LastUpdate),
	}
	t.AddRelays(other.Relays...)
	t.AddFaults(other.Faults...)
}

// GetPeakRelayCores returns the highest CPU use of any relay process in any interval.
func (t *Timeline) GetPeakRelayCores() float64 {
	if len(t.Relays) == 0 {
		return 0
	}
	return float64(t.Relays[0].Millicores.GetPeak()) / 1000
}

// ComputeSustainedRate returns the contacts reached per simulated second, from
// when a tenth of them was reached until nine tenths were.
func (t *Timeline) ComputeSustainedRate() float64 {
	var total float64
	for _, count := range t.ContactsReached {
		total += float64(count)
	}
	if total <= 0 || t.IntervalSeconds <= 0 {
		return 0
	}
	findPosition := func(remaining float64) float64 {
		for index, count := range t.ContactsReached {
			if float64(count) >= remaining {
				return float64(index) + remaining/float64(count)
			}
			remaining -= float64(count)
		}
		return float64(len(t.ContactsReached))
	}
	return math.Round(0.8 * total / ((findPosition(0.9*total) - findPosition(0.1*total)) * float64(t.IntervalSeconds)))
}
