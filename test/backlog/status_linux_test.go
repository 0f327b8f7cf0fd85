package backlog

import (
	"context"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/relay"
)

// BenchmarkStatus offers three times its capacity in movers to a one-core relay with 350,000 accounts. For a
// minute it meanwhile asks once a second for the status, the health and the metrics. Run it with -benchtime 1x.
func BenchmarkStatus(b *testing.B) {
	const accountCount, moversPerSecond, duration, requestTimeout = 350_000, 1200, time.Minute, 30 * time.Second
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	require.NoError(b, socket.Close())
	processes, err := localnet.Create(b.Context(), localnet.Options{
		Directory: b.TempDir(), Executable: executable, Domains: []string{buildLogin(saturatedIndex, 0).Address.Domain()},
		Configure: func(config *relay.Config) {
			config.Monitoring.Listen, config.Limits.AccountsPerConnection = socket.Addr().String(), 1000
		},
		Seed: func(ctx context.Context, config relay.Config) error {
			return seedAccounts(ctx, config, saturatedIndex, accountCount)
		},
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, processes.Stop(context.Background())) })
	r, builder := &saturationRun{b: b, processes: processes, relays: startRelays(b, processes)}, newUploadBuilder(b)
	require.NoError(b, processes.LimitCores(1))
	directory := processes.ListNodes(buildLogin(saturatedIndex, 0).Address.Domain())[0].Directory()

	load, cancel := context.WithTimeout(b.Context(), duration)
	defer cancel()
	var clients sync.WaitGroup
	clients.Go(func() {
		r.offerAtRate(load, moversPerSecond, func(ctx context.Context, _ int) int { return r.moveUser(ctx, builder) })
	})
	fetchPage := func(path string) func(context.Context) bool {
		return func(ctx context.Context) bool {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+socket.Addr().String()+path, nil) // The URL is valid.
			response, err := http.DefaultClient.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}
	}
	var mutex sync.Mutex
	for name, request := range map[string]func(context.Context) (succeeded bool){
		"health": fetchPage("/health"), "metrics": fetchPage("/metrics"),
		"status": func(ctx context.Context) bool {
			status, err := relay.GetFullStatus(ctx, directory)
			return err == nil && status.RemainingUsers >= accountCount
		},
	} {
		clients.Go(func() {
			var slowest time.Duration
			failureCount := 0
			for time.Sleep(warmUpDuration); load.Err() == nil; time.Sleep(time.Second) {
				ctx, cancel := context.WithTimeout(b.Context(), requestTimeout)
				start := time.Now()
				if !request(ctx) {
					failureCount++
				}
				cancel()
				slowest = max(slowest, time.Since(start))
			}
			mutex.Lock()
			defer mutex.Unlock()
			b.ReportMetric(slowest.Seconds(), name+"-max-s")
			b.ReportMetric(float64(failureCount), name+"-failures")
		})
	}
	clients.Wait()
	b.ReportMetric(float64(r.completedCount.Load())/duration.Seconds(), "movers/s")
	b.ReportMetric(0, "ns/op")
}
