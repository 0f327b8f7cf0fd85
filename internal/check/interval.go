package check

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// forever is the end of an interval that has not ended.
const forever = time.Duration(math.MaxInt64)

// interval includes its start and not its end.
type interval struct{ start, end time.Duration }

type intervals []interval

func (s intervals) contain(at time.Duration) bool { return s.overlap(interval{at, at}) }

// overlap includes the end of period.
func (s intervals) overlap(period interval) bool {
	return slices.ContainsFunc(s, func(member interval) bool { return member.start <= period.end && period.start < member.end })
}

// cover reports whether one member includes all of period.
func (s intervals) cover(period interval) bool {
	return slices.ContainsFunc(s, func(member interval) bool { return member.start <= period.start && period.end <= member.end })
}

// merge returns the union of s, as ascending intervals that do not touch.
func (s intervals) merge() (union intervals) {
	for _, next := range slices.SortedFunc(slices.Values(s), func(a, b interval) int { return cmp.Compare(a.start, b.start) }) {
		if last := len(union) - 1; last >= 0 && next.start <= union[last].end {
			union[last].end = max(union[last].end, next.end)
		} else {
			union = append(union, next)
		}
	}
	return union
}

// findOverlaps returns the times that at least two of sets contain.
func findOverlaps(sets []intervals) (overlaps intervals) {
	for index, first := range sets {
		for _, a := range first {
			for _, b := range slices.Concat(sets[:index]...) {
				if common := (interval{max(a.start, b.start), min(a.end, b.end)}); common.start < common.end {
					overlaps = append(overlaps, common)
				}
			}
		}
	}
	return overlaps.merge()
}

func (s intervals) appendBounds(times []time.Duration) []time.Duration {
	for _, member := range s {
		times = append(times, member.start, member.end)
	}
	return times
}
