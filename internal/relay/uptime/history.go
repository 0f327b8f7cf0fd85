package uptime

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
)

// emptyStoreGap is the gap before a store without data, which may replace a lost one.
const emptyStoreGap = 365 * 24 * time.Hour

// gap is an api.Gap on the expiry clock, extended backwards as if that had counted all outages.
type gap struct {
	start, end time.Time
	isLoss     bool
}

// Startup is what else the store of a starting relay shows.
type Startup struct {
	// Epoch changes when the store is restored.
	Epoch string
	// LastMailAt is when it last stored mail from another relay or from its own users, on the expiry clock.
	LastMailAt time.Time
	// IsEmpty is true if it has no accounts.
	IsEmpty bool
}

// History has the clocks of a running relay, and the gaps between its runs. It is safe for
// concurrent use.
type History struct {
	// ExpiryClock is the result of Resume.
	ExpiryClock *clock.Clock

	wall      *clock.Clock
	epoch     string
	wakeSaver chan struct{}
	// outages is oldest first, and constant during a run.
	outages []outage

	mutex sync.Mutex
	// gaps is oldest first.
	gaps []gap
	// hasUnconfirmedGap is true if the last gap precedes this run, and is not known to be a loss.
	hasUnconfirmedGap bool
	revision          uint64
}

// NewHistory continues from last, and adds the gap since then. Run stores it.
func NewHistory(wall *clock.Clock, last Reading, startup Startup) *History {
	h := &History{ExpiryClock: Resume(wall, last), wall: wall, epoch: startup.Epoch, wakeSaver: make(chan struct{}, 1)}
	now := h.ExpiryClock.Now()
	if last.SavedAt.IsZero() {
		if h.hasUnconfirmedGap = startup.IsEmpty; startup.IsEmpty {
			h.gaps = []gap{{start: now.Add(-emptyStoreGap), end: now}}
		}
		return h
	}
	shift := min(now.Sub(last.Time)-last.measureOutage(wall), 0)
	if h.outages = last.outages; shift < -time.Second {
		h.outages = slices.Concat(last.outages[max(len(last.outages)-maxOutages+1, 0):], []outage{{now, -shift}})
	}
	for _, each := range last.gaps {
		h.gaps = append(h.gaps, gap{each.start.Add(shift), each.end.Add(shift), each.isLoss})
	}
	added := gap{last.Time.Add(max(startup.LastMailAt.Sub(last.Time), 0) + shift), now, last.epoch != "" && last.epoch != startup.Epoch}
	h.gaps, h.hasUnconfirmedGap = append(trimGaps(h.gaps, now), added), !added.isLoss
	return h
}

// trimGaps makes room for one gap. It drops the one that is shortest for its age, and a
// loss only if all are.
func trimGaps(gaps []gap, now time.Time) []gap {
	if len(gaps) < api.MaxGaps {
		return gaps
	}
	computeWeight := func(each gap) float64 {
		weight := each.end.Sub(each.start).Seconds() / (now.Sub(each.start).Seconds() + 1)
		if each.isLoss {
			weight++
		}
		return weight
	}
	index := slices.Index(gaps, slices.MinFunc(gaps, func(a, b gap) int { return cmp.Compare(computeWeight(a), computeWeight(b)) }))
	return slices.Delete(gaps, index, index+1)
}

// ListGaps returns the gaps, oldest first.
func (h *History) ListGaps() (gaps []api.Gap) {
	now := h.ExpiryClock.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, each := range h.gaps {
		gaps = append(gaps, api.Gap{StartAgo: api.Duration(now.Sub(each.start)), EndAgo: api.Duration(now.Sub(each.end)), IsLoss: each.isLoss})
	}
	return gaps
}

// ConfirmLoss records that the store lacks mail which the relay had confirmed before this run, and after
// keptAt on the expiry clock. Any gap since then and since the last known loss may have it.
func (h *History) ConfirmLoss(keptAt time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.hasUnconfirmedGap {
		h.gaps[len(h.gaps)-1].isLoss, h.hasUnconfirmedGap = true, false
		for index := len(h.gaps) - 2; index >= 0 && !h.gaps[index].isLoss && h.gaps[index].end.After(keptAt); index-- {
			h.gaps[index].isLoss = true
		}
		h.revision++
		h.wakeSaver <- struct{}{} // The only send, so it does not block.
	}
}

// GetRevision counts the changes of the gaps during this run.
func (h *History) GetRevision() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.revision
}

func (h *History) takeReading() Reading {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return Reading{Time: h.ExpiryClock.Now(), SavedAt: time.Now(), wallTime: h.wall.Now(), epoch: h.epoch, gaps: slices.Clone(h.gaps), outages: h.outages}
}
