package slicepool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetReturnsEmptySliceWithRequestedCapacity(t *testing.T) {
	var pool Pool[byte]
	capacities := []int{0, 1, 63, 64, 65, 80, 81, 100, 127, 128, 129, 1<<maxExponent - 1, 1 << maxExponent, 1<<maxExponent + 1}
	for _, returned := range capacities {
		for _, requested := range capacities {
			pool.Put(make([]byte, returned))
			result := pool.Get(requested)
			require.Empty(t, result)
			require.GreaterOrEqual(t, cap(result), requested)
			require.LessOrEqual(t, cap(result), max(requested*5/4, minCapacity))
		}
	}
}
