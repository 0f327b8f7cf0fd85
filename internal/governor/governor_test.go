package governor

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestProcessorCountGrowsAtOnceAndShrinksSlowly(t *testing.T) {
	state := policy{processorCount: 1, maxProcessors: 12}
	var counts []int
	for _, usedCores := range slices.Concat([]float64{0.05, 1, 4, 12, 3}, make([]float64, 5*shrinkSamples)) {
		counts = append(counts, state.chooseProcessorCount(usedCores))
	}
	if changes, expected := slices.Compact(slices.Clone(counts)), []int{1, 4, 12, 6, 3, 1}; !slices.Equal(changes, expected) {
		t.Errorf("processor counts are %v, expected %v", changes, expected)
	}
	if firstShrink := slices.Index(counts, 6); firstShrink != 4+shrinkSamples {
		t.Errorf("count shrinks at sample %d, expected %d", firstShrink, 4+shrinkSamples)
	}
}

func TestSteadyLoadKeepsOneProcessorCount(t *testing.T) {
	for usedCores := 0.01; usedCores < 40; usedCores *= 1.1 {
		state := policy{processorCount: 1, maxProcessors: 32}
		var counts []int
		for range 20 * shrinkSamples {
			counts = append(counts, state.chooseProcessorCount(usedCores))
		}
		if settled := slices.Compact(counts[10*shrinkSamples:]); len(settled) != 1 {
			t.Errorf("at %.2f cores the count oscillates: %v", usedCores, settled)
		}
	}
}

func TestHeadroomFollowsPointersAndAllocationRate(t *testing.T) {
	for name, heap := range map[string]struct{ scanned, perSecond, expected float64 }{ // in MiB
		"idle relay":       {5, 0.01, 12},
		"busy small relay": {16, 4, 80},
		"idle connections": {400, 0.25, 100},
		"busy large relay": {200, 200, 1600},
	} {
		var state garbagePolicy
		var headroomBytes float64
		for second := range 300 {
			headroomBytes = state.chooseHeadroom(time.Time{}.Add(time.Duration(second)*time.Second), heap.scanned*(1<<20), heap.perSecond*float64(second<<20))
		}
		if actual := math.Round(headroomBytes / (1 << 20)); actual != heap.expected {
			t.Errorf("%s: the headroom is %v MiB, expected %v", name, actual, heap.expected)
		}
	}
}

func TestMemoryLimitRisesOnlyToKeepAHeadroom(t *testing.T) {
	for name, heap := range map[string]struct{ retained, scanned, expected float64 }{ // in MiB
		"small relay":      {60, 16, 1400},
		"busy large relay": {1100, 200, 1400},
		"larger caches":    {1472, 100, 1648},
		"mostly pointers":  {2000, 1500, 3605},
	} {
		if actual := math.Round(float64(chooseMemoryLimit(heap.retained*(1<<20), heap.scanned*(1<<20))) / (1 << 20)); actual != heap.expected {
			t.Errorf("%s: the limit is %v MiB, expected %v", name, actual, heap.expected)
		}
	}
}
