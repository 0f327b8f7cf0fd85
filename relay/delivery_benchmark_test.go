//go:build unix

package relay_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// Each link of the mesh has the rate of one between two small relays in the surge.
const (
	meshRelayCount, meshAccountCount = 40, 500
	meshUploadInterval               = time.Second * 5 / 6
	meshDomainShare                  = 0.45
	meshDuration                     = 30 * time.Second
)

func buildMeshPacket(random *rand.ChaCha8, tag, version byte, length int) []byte {
	packet := append(binary.BigEndian.AppendUint32([]byte{0xC0 | tag, 255}, uint32(length)), make([]byte, length)...)
	_, _ = random.Read(packet[6:])
	packet[6] = version
	return packet
}

func buildMeshUpload(source *rand.ChaCha8, domain string) envelope.Envelope {
	random := rand.New(source)
	message := envelope.Envelope{From: address.UpdateSender(domain), Class: envelope.Update, SourceDomain: domain, Data: buildMeshPacket(source, 18, 2, 1100), KeyPackets: [][]byte{}}
	for relay := range meshRelayCount {
		for isDrawn := random.Float64() < meshDomainShare; isDrawn; isDrawn = random.IntN(3) == 0 {
			message.Recipients = append(message.Recipients, address.Address(fmt.Sprintf("user%d@relay%d.test", random.IntN(meshAccountCount), relay+1)))
			message.KeyPackets = append(message.KeyPackets, buildMeshPacket(source, 1, 6, 83))
			message.DeliveryIDs = append(message.DeliveryIDs, api.DeliveryID(message.KeyPackets[len(message.KeyPackets)-1][7:]))
		}
	}
	return message
}

// BenchmarkMesh measures what waiting saves on the path from the queue to the mailbox, with
// real links and disks. Run it with -benchtime 1x.
func BenchmarkMesh(b *testing.B) {
	for _, waits := range []struct{ release, batch time.Duration }{
		{0, time.Second}, {0, 3500 * time.Millisecond}, {0, 10 * time.Second},
		{5 * time.Second, 3500 * time.Millisecond}, {30 * time.Second, 3500 * time.Millisecond},
	} {
		b.Run(fmt.Sprintf("release=%s,batch=%s", waits.release, waits.batch), func(b *testing.B) {
			relays := relaytest.Start(b, meshRelayCount, relaytest.Options{Configure: func(config *relay.Config) { config.Federation.BatchDelay = relay.Duration(waits.batch) }})
			for index := range meshRelayCount {
				relays.Stop(index)
				accounts := make([]relay.Credentials, meshAccountCount)
				for number := range accounts {
					accounts[number] = relay.Credentials{Address: fmt.Sprintf("user%d@relay%d.test", number, index+1), Password: "Q7ZK2WMX4JTB6RVC3HNY5DPLGF"}
				}
				if err := relay.Seed(b.Context(), relays.Config(index), slices.Values(accounts)); err != nil {
					b.Fatal(err)
				}
				relays.Restart(index)
			}
			runMesh(b, relays, 5*time.Second, 5*time.Second) // This opens the links.
			countsBefore, cpuBefore := counter.GetAll(), testutil.MeasureCPUTime()
			deliveryCount := runMesh(b, relays, waits.release, meshDuration)
			b.ReportMetric(float64((testutil.MeasureCPUTime()-cpuBefore).Microseconds())/deliveryCount, "CPU-µs/delivery")
			for _, name := range []string{"link_batches", "fsyncs"} {
				b.ReportMetric(1000*float64(counter.GetAll()[name]-countsBefore[name])/deliveryCount, name+"/1000")
			}
		})
	}
}

// runMesh releases the uploads of duration on each relay, together at each releaseInterval,
// and returns the number of deliveries once all are confirmed.
func runMesh(b *testing.B, relays *relaytest.Network, releaseInterval, duration time.Duration) float64 {
	var deliveryCount atomic.Int64
	var releases sync.WaitGroup
	releaseInterval = max(releaseInterval, meshUploadInterval)
	for index := range meshRelayCount {
		running, domain, source := relays.Server(index), relays.Config(index).Domain, rand.NewChaCha8([32]byte{byte(index), byte(duration / time.Second)})
		releases.Go(func() {
			start := time.Now().Add(releaseInterval * time.Duration(index) / meshRelayCount)
			for offset := time.Duration(0); offset < duration; offset += releaseInterval {
				time.Sleep(time.Until(start.Add(offset)))
				uploads := make([]envelope.Envelope, releaseInterval/meshUploadInterval)
				for number := range uploads {
					uploads[number] = buildMeshUpload(source, domain)
					deliveryCount.Add(int64(len(uploads[number].Recipients)))
				}
				if err := running.AppendTracked(b.Context(), uploads); err != nil {
					b.Error(err)
				}
			}
			for running.CountPendingDeliveries() > 0 {
				time.Sleep(time.Second)
			}
		})
	}
	releases.Wait()
	return float64(deliveryCount.Load())
}
