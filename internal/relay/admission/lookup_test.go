package admission

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/budget"
)

// countPeerLookups has many relays ask for more lookups of a millisecond than fit into maxLookupTime.
func countPeerLookups(t *testing.T, gate *Gate) int {
	var peers sync.WaitGroup
	var totalCount atomic.Int64
	for index := range 4 * processorCount {
		peers.Go(func() {
			doneCount, err := gate.RunLookups(budget.WithOwner(t.Context(), budget.IdentifyPeer(strconv.Itoa(index))), 1_000_000, func(int) error {
				time.Sleep(time.Millisecond)
				return nil
			})
			assert.NoError(t, err)
			assert.Positive(t, doneCount)
			totalCount.Add(int64(doneCount))
		})
	}
	peers.Wait()
	return int(totalCount.Load())
}

func TestLookupsOfOtherRelaysLeaveProcessorTimeAndEndBeforeTheirTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, fullCount := New(nil, clock.System(), nil, Limits{}), max(processorCount/2, 1)*int(maxLookupTime/time.Millisecond)
		require.InEpsilon(t, fullCount, countPeerLookups(t, gate), 0.05)
		gate.processors.waitedAt = time.Now().Add(time.Minute)
		require.InEpsilon(t, fullCount/2, countPeerLookups(t, gate), 0.05)
		time.Sleep(contentionPeriod)
	})
}
