package governor

import (
	"slices"
	"testing"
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
