package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

const (
	// maxShuffleScore gives one false alarm in about 50 million runs.
	maxShuffleScore = 5.5
	// minSampleCount excludes uploads that are too small for the approximations.
	minSampleCount = 8
)

// ChiSquared is a mergeable sum of chi-squared statistics.
type ChiSquared struct {
	Statistic        float64 `json:"statistic"`
	DegreesOfFreedom int64   `json:"degrees_of_freedom"`
}

func (s *ChiSquared) merge(other ChiSquared) {
	s.Statistic += other.Statistic
	s.DegreesOfFreedom += other.DegreesOfFreedom
}

// ComputeScore returns by how many standard deviations the statistic exceeds
// what chance gives (Wilson and Hilferty, 1931), or 0 without samples.
func (s ChiSquared) ComputeScore() float64 {
	if s.DegreesOfFreedom <= 0 {
		return 0
	}
	variance := 2 / (9 * float64(s.DegreesOfFreedom))
	return (math.Cbrt(s.Statistic/float64(s.DegreesOfFreedom)) - 1 + variance) / math.Sqrt(variance)
}

// listedRecipient is one address of an upload.
type listedRecipient struct {
	address uint64
	chunk   uint32
}

// checkShuffle adds an upload to two tests against the activity of the contacts:
// Spearman's for their order, and Kruskal and Wallis's for their chunks.
func (c *Checker) checkShuffle(owner *user) {
	var activity map[uint64]Activity
	for _, recipients := range owner.uploads {
		if len(recipients) < minSampleCount {
			continue
		}
		if activity == nil {
			activity = map[uint64]Activity{}
			for _, entry := range c.plan.ListActivity(owner.index) {
				activity[history.Digest(entry.Address)] = entry
			}
		}
		c.summary.addShuffleSamples(recipients, activity)
	}
}

func (s *Summary) addShuffleSamples(recipients []listedRecipient, activity map[uint64]Activity) {
	type sample struct {
		age      time.Duration
		contact  uint32
		position int
		chunk    uint32
	}
	var samples []sample
	seen := map[uint32]bool{}
	for _, listed := range recipients {
		if entry, found := activity[listed.address]; found && !seen[entry.Contact] {
			seen[entry.Contact] = true
			samples = append(samples, sample{entry.Age, entry.Contact, len(samples), listed.chunk})
		}
	}
	if len(samples) < minSampleCount {
		return
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Or(cmp.Compare(a.age, b.age), cmp.Compare(a.contact, b.contact)) })
	count := float64(len(samples))
	mean, variance := (count-1)/2, (count*count-1)/12
	var covariance float64
	chunkSizes, chunkSums := map[uint32]float64{}, map[uint32]float64{}
	for rank, current := range samples {
		covariance += (float64(rank) - mean) * (float64(current.position) - mean) / count
		chunkSizes[current.chunk]++
		chunkSums[current.chunk] += float64(rank) - mean
	}
	correlation := covariance / variance
	s.RecipientOrder.merge(ChiSquared{correlation * correlation * (count - 1), 1})
	membership := ChiSquared{DegreesOfFreedom: int64(len(chunkSizes) - 1)}
	for chunk, size := range chunkSizes {
		membership.Statistic += 12 / (count * (count + 1)) * chunkSums[chunk] * chunkSums[chunk] / size
	}
	s.ChunkMembership.merge(membership)
}

// Settle judges the statistical tests. Call it once, after the last Merge.
func (s *Summary) Settle() {
	for subject, test := range map[string]ChiSquared{"order": s.RecipientOrder, "chunk membership": s.ChunkMembership} {
		if score := test.ComputeScore(); score > maxShuffleScore {
			s.Promises.Privacy.addViolation("the %s of recipients depends on their activity: %.1f standard deviations from chance", subject, score)
		}
	}
}
