package imapload

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/client"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/localnet"
)

// BenchmarkRoundTrip has a real client write to one on another relay, with a round trip of
// 60 ms on each of the three hops: first one message at a time, and then b.N at once.
func BenchmarkRoundTrip(b *testing.B) {
	if b.N == 1 {
		return // the harness's trial run
	}
	const roundTrip, singleCount = 60 * time.Millisecond, 15
	domains := localnet.ListDomains(2)
	processes, err := localnet.Create(b.Context(), localnet.Options{Directory: b.TempDir(), Executable: executable, Domains: domains})
	require.NoError(b, err)
	require.NoError(b, processes.Start(b.Context()))
	b.Cleanup(func() { require.NoError(b, processes.Stop(context.Background())) })
	networkFile, err := processes.CreateView("devices")
	require.NoError(b, errors.Join(err, processes.SetRoundTrip(roundTrip)))
	relays, err := network.Load(networkFile)
	require.NoError(b, err)

	arrivals := make(chan struct{}, b.N+singleCount)
	var devices []*client.Client
	for _, relay := range domains {
		created, err := client.Create(b.Context(), b.TempDir(), relay, client.Options{Name: relay, Network: relays, OnEvent: func(event client.Event) {
			if _, isArrival := event.(client.MessageStored); isArrival {
				arrivals <- struct{}{}
			}
		}})
		require.NoError(b, err)
		var run sync.WaitGroup
		run.Go(func() { _ = created.Run(b.Context()) }) // It ends with the context.
		b.Cleanup(func() { run.Wait(); require.NoError(b, created.Close()) })
		devices = append(devices, created)
	}
	card, err := devices[1].ExportContact()
	require.NoError(b, err)
	_, err = devices[0].ImportContacts(bytes.NewReader(card))
	require.NoError(b, err)

	// deliver returns the time until count concurrent messages have arrived.
	deliver := func(count int) time.Duration {
		start := time.Now()
		var sends errgroup.Group
		for range count {
			sends.Go(func() error {
				_, err := devices[0].Send(b.Context(), devices[1].Fingerprint(), "text")
				return err
			})
		}
		defer func() { require.NoError(b, sends.Wait()) }()
		for range count {
			select {
			case <-arrivals:
			case <-time.After(deliveryTimeout):
				b.Fatalf("no message arrived for %v", deliveryTimeout)
			}
		}
		return time.Since(start)
	}
	var latencies []time.Duration
	for range singleCount {
		latencies = append(latencies, deliver(1))
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[singleCount/2].Seconds(), "chat-p50-s")
	b.ReportMetric(float64(b.N)/deliver(b.N).Seconds(), "messages/s")
}
