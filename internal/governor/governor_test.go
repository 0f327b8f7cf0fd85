package governor

import (
	"slices"
	"testing"
	"time"
)

func TestProcessorCountGrowsAtOnceAndShrinksSlowly(t *testing.T) {
	state := policy{processorCount: 1, maxProcessors: 12}
	var counts []int
	for _, usedCores := range slices.Concat([]float64{0.05, 1, 4, 12, 2}, make([]float64, 5*shrinkSamples)) {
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

func TestOnlySustainedAllocationRaisesTargetOfLargeHeap(t *testing.T) {
	now, allocatedBytes := time.Unix(0, 0), uint64(0)
	state := garbagePolicy{windowStart: now}
	for index, step := range []struct {
		elapsed               time.Duration
		liveBytes, addedBytes uint64
		expected              int
	}{
		{busyWindow, 10 << 20, 0, defaultGCPercent},
		{busyWindow, 1 << 30, 8 << 30, largeHeapGCPercent},
		{busyWindow, 1 << 30, 1 << 20, largeHeapGCPercent},
		{busyWindow, 1 << 30, 2 << 30, largeHeapGCPercent},
		{busyWindow, 1 << 30, 2 << 30, busyHeapGCPercent},
		{time.Second, 1 << 30, 0, busyHeapGCPercent},
		{busyWindow, busyHeapBytes, 2 << 30, largeHeapGCPercent},
		{4 * busyWindow, 1 << 30, 2 << 30, largeHeapGCPercent},
	} {
		now, allocatedBytes = now.Add(step.elapsed), allocatedBytes+step.addedBytes
		if percent := state.chooseGCPercent(now, step.liveBytes, allocatedBytes); percent != step.expected {
			t.Errorf("target at step %d is %d%%, expected %d%%", index, percent, step.expected)
		}
	}
}
