package parallel

import (
	"slices"
	"testing"
)

func TestForEachProcessesEachIndexOnce(t *testing.T) {
	for _, count := range []int{0, 1, 2, 1000} {
		callCounts := make([]int, count)
		ForEach(count, func(index int) { callCounts[index]++ })
		if !slices.Equal(callCounts, slices.Repeat([]int{1}, count)) {
			t.Errorf("count %d: calls per index are %v", count, callCounts)
		}
	}
}
