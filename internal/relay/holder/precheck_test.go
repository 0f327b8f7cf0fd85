package holder

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

func TestPrecheckRequestsAreLimitedPerRelay(t *testing.T) {
	for relayCount, expectedLengths := range map[int][]int{
		1:   {api.MaxDeliveryIDs, api.MaxDeliveryIDs, api.MaxDeliveryIDs, api.MaxDeliveryIDs, 1},
		2:   {2 * api.MaxDeliveryIDs, 2 * api.MaxDeliveryIDs, 1},
		300: {maxPrecheckQueries, 1},
	} {
		queries := make([]api.DeliveryQuery, maxPrecheckQueries+1)
		for index := range queries {
			queries[index].Address = address.Address("user@" + formatRelay(index%relayCount))
		}
		requests := slices.Collect(splitQueries(queries))
		var lengths []int
		for _, request := range requests {
			lengths = append(lengths, len(request))
		}
		require.Equal(t, expectedLengths, lengths, "%d relays", relayCount)
		require.Equal(t, queries, slices.Concat(requests...))
	}
}

func TestLateHolderAsksAfterAnotherHoldersClaim(t *testing.T) {
	claimed := &task{round: round{upload: newModelUpload(t, 1, 2, modelStart), memory: &memory{}, timers: modelTimers}}
	claimed.upload.isStandby, claimed.upload.waits.claim.claimant = false, 1
	require.False(t, new(Service).mayRepeat(claimed, destination{}, modelStart))
	require.True(t, new(Service).mayRepeat(claimed, destination{}, modelStart.Add(modelTimers.forcedRelease)))
}
