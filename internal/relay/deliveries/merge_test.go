package deliveries_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/deliveries"
	"example.org/vostok/internal/relay/federation"
)

// The destination serves one request in 100 ms, whether or not its sender still waits.
func TestBurstOfQueriesSharesAFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deviceCount = 1000
		var requestCount atomic.Int64
		processor := make(chan struct{}, 1)
		statuses := []api.DeliveryStatus{api.DeliveryStored, api.DeliveryFetched}
		service := deliveries.New(deliveries.Options{
			Domain: "local.test", Queue: scriptedQueue{domains: map[string]api.DomainReport{"other.test": {State: api.DomainUp, Lineage: lineage}}},
			QueryRelay: func(ctx context.Context, _ string, _ api.Epoch, queries []api.DeliveryQuery) (result federation.QueryResult, _ error) {
				requestCount.Add(1)
				processor <- struct{}{}
				time.Sleep(100 * time.Millisecond)
				<-processor
				for _, query := range queries {
					result.Answers = append(result.Answers, []api.DeliveryAnswer{{Status: statuses[query.IDs[0][0]]}})
				}
				return result, ctx.Err()
			},
		})
		var devices sync.WaitGroup
		for index := range deviceCount {
			devices.Go(func() {
				report, err := service.Answer(t.Context(), "user@local.test", api.DeliveryRequest{Queries: []api.DeliveryQuery{{Address: "hub@other.test", IDs: []api.DeliveryID{{byte(index % 2)}}}}})
				if assert.NoError(t, err) {
					assert.Equal(t, statuses[index%2], report.Answers[0][0].Status)
				}
			})
			time.Sleep(time.Millisecond)
		}
		devices.Wait()
		require.Less(t, requestCount.Load(), int64(deviceCount/20))
	})
}
