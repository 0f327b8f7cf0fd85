package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/clock"
)

func TestRequestsForTheCapacityShareOneReadingOfTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readingCount, freeBytes := 0, uint64(1<<40)
		gate := New(nil, clock.New(clock.Settings{}), nil, Limits{Connections: 100, AccountsPerConnection: 2, GetFreeDiskBytes: func() (uint64, error) {
			readingCount++
			return freeBytes, nil
		}})
		for range 3 {
			require.Positive(t, gate.computeMachineCapacity(dailyCounts{}))
		}
		require.Equal(t, 1, readingCount)
		freeBytes = 0
		time.Sleep(maxDiskReadingAge)
		require.Zero(t, gate.computeMachineCapacity(dailyCounts{}))
		freeBytes = 1 << 40
		require.Positive(t, gate.computeMachineCapacity(dailyCounts{}))
	})
}
