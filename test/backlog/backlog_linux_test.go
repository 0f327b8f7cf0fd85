// Package backlog measures real relay processes under overload. Its only test is of the
// benchmarks' uploads; docs/performance.md has the commands.
package backlog

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/emersion/go-imap/v2/imapclient"
	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/testbinary"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const (
	destinationCount = 10
	mailboxCount     = 4000
	ownerCount       = 2000
	// uploaderCount fills the commits of a busy relay, which are almost a second apart.
	uploaderCount = 256
	// uploadSize is the number of recipients of each upload.
	uploadSize   = 2 * keyupdate.ChunkSize
	chatInterval = 20 * time.Millisecond
)

var executable string

func TestMain(m *testing.M) { testbinary.Run(m, &executable) }

// buildLogin returns an account of the relay at index. The first is the sender.
func buildLogin(relayIndex, accountIndex int) api.Credentials {
	return api.Credentials{
		Address:  address.Address(fmt.Sprintf("user%d@relay%d.test", accountIndex, relayIndex+1)),
		Password: "Q7ZK2WMX4JTB6RVC3HNY5DPLGF",
	}
}

// buildMoverLogin returns an account that its upload creates.
func buildMoverLogin(relayIndex, number int) api.Credentials {
	return buildLogin(relayIndex, ownerCount+1+number)
}

func buildMailboxLogin(index int) api.Credentials {
	return buildLogin(1+index%destinationCount, index/destinationCount)
}

func seedAccounts(ctx context.Context, config relay.Config, relayIndex, accountCount int) error {
	return relay.Seed(ctx, config, func(yield func(relay.Credentials) bool) {
		for index := range accountCount {
			login := buildLogin(relayIndex, index)
			if !yield(relay.Credentials{Address: login.Address.String(), Password: login.Password}) {
				return
			}
		}
	})
}

// createRelays returns relays that have accounts and are not yet started.
func createRelays(b *testing.B, count int, replicated ...string) *localnet.Network {
	return createConfiguredRelays(b, count, func(*relay.Config) {}, replicated...)
}

func createConfiguredRelays(b *testing.B, count int, configure func(*relay.Config), replicated ...string) *localnet.Network {
	options := localnet.Options{Directory: b.TempDir(), Executable: executable, Replicated: replicated}
	for index := range count {
		options.Domains = append(options.Domains, buildLogin(index, 0).Address.Domain())
	}
	// Each upload creates an account that does not stay connected.
	options.Configure = func(config *relay.Config) {
		config.Limits.AccountsPerConnection = 1000
		configure(config)
	}
	options.Seed = func(ctx context.Context, config relay.Config) error {
		return seedAccounts(ctx, config, slices.Index(options.Domains, config.Domain), ownerCount+1)
	}
	processes, err := localnet.Create(b.Context(), options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, processes.Stop(context.Background())) })
	return processes
}

func startRelays(b *testing.B, processes *localnet.Network) *network.Network {
	require.NoError(b, processes.Start(b.Context()))
	relays, err := network.Load(processes.NetworkFile())
	require.NoError(b, err)
	return relays
}

// BenchmarkBacklog is the worst overload: one relay takes uploads as fast as it
// can while all its destinations are down, and then they return to the whole
// backlog, with chat on one of the busy links. One iteration is one delivery.
func BenchmarkBacklog(b *testing.B) {
	if b.N == 1 {
		return // the harness's trial run
	}
	processes := createRelays(b, 1+destinationCount)
	relays := startRelays(b, processes)
	measureUsage := func() localnet.Usage {
		usage, err := processes.MeasureUsage()
		require.NoError(b, err)
		return usage
	}
	quietEnd := time.Now().Add(5 * time.Second)
	reportChatLatency(b, relays, "quiet", func() bool { return time.Now().After(quietEnd) })
	// The last chat message arrives before its sender has the reply.
	require.NoError(b, processes.WaitUntilSettled(b.Context()))
	for _, domain := range relays.Domains()[1:] {
		require.NoError(b, processes.Kill(domain))
	}

	before, start := measureUsage(), time.Now()
	deliveryCount := b.N / uploadSize * uploadSize
	sendUploads(b, relays, deliveryCount/uploadSize, func() address.Address {
		return buildMailboxLogin(drawSkewedIndex(mailboxCount)).Address
	})
	b.ReportMetric(float64(deliveryCount)/time.Since(start).Seconds(), "queued/s")
	if queuedCount := countQueued(b, processes); queuedCount != deliveryCount {
		b.Fatalf("%d deliveries are queued, expected %d", queuedCount, deliveryCount)
	}
	queued := measureUsage()
	b.ReportMetric(float64(queued.PeakMemoryBytes>>20), "queued-MiB")

	for _, domain := range relays.Domains()[1:] {
		require.NoError(b, processes.ListNodes(domain)[0].Start(b.Context()))
	}
	// A destination that has been down is probed every 30 seconds at most.
	for countQueued(b, processes) == deliveryCount {
		time.Sleep(100 * time.Millisecond)
	}
	start = time.Now()
	nextPoll := start
	reportChatLatency(b, relays, "busy", func() bool {
		if time.Now().Before(nextPoll) {
			return false
		}
		nextPoll = time.Now().Add(500 * time.Millisecond)
		return countQueued(b, processes) <= 1 // The last chat message may still count.
	})
	b.ReportMetric(float64(deliveryCount)/time.Since(start).Seconds(), "drained/s")
	require.NoError(b, processes.WaitUntilSettled(b.Context()))
	drained := measureUsage()
	b.ReportMetric(float64(deliveryCount)/(drained.CPUSeconds-before.CPUSeconds), "deliveries/cpu-s")
	b.ReportMetric(float64(drained.PeakMemoryBytes>>20), "peak-MiB")

	storedCount := 0
	for index := range mailboxCount {
		count, err := relaytest.CountMail(b.Context(), relays, buildMailboxLogin(index))
		require.NoError(b, err)
		storedCount += count
	}
	if storedCount != deliveryCount {
		b.Fatalf("mailboxes hold %d updates, expected %d", storedCount, deliveryCount)
	}
}

// sumQueued counts an unfinished upload with all its recipients, because they enter the queue only while their relay is up.
func sumQueued(ctx context.Context, processes *localnet.Network) (int, error) {
	var total atomic.Int64
	err := processes.VisitStatus(ctx, func(status relay.Status) {
		total.Add(max(int64(status.QueuedDeliveries), int64(status.ReleasedAnnouncements)*uploadSize))
	})
	return int(total.Load()), err
}

func countQueued(b *testing.B, processes *localnet.Network) int {
	count, err := sumQueued(b.Context(), processes)
	require.NoError(b, err)
	return count
}

// reportChatLatency sends one message after another from the first relay to the
// second, and measures from the start of each submission to the IDLE notification.
// It omits the first, which waits for a connection or for the backoff to end.
func reportChatLatency(b *testing.B, relays *network.Network, phase string, isDone func() bool) {
	sender, recipient := buildLogin(0, ownerCount), buildLogin(1, ownerCount)
	arrivals := make(chan struct{}, 1)
	connection, err := relays.DialTLS(b.Context(), recipient.Address.Domain(), network.IMAP)
	require.NoError(b, err)
	defer connection.Close()
	reader := imapclient.New(connection, &imapclient.Options{UnilateralDataHandler: &imapclient.UnilateralDataHandler{
		Mailbox: func(*imapclient.UnilateralDataMailbox) { arrivals <- struct{}{} },
	}})
	require.NoError(b, reader.Login(recipient.Address.String(), recipient.Password).Wait())
	_, err = reader.Select("INBOX", nil).Wait()
	require.NoError(b, err)
	_, err = reader.Idle()
	require.NoError(b, err)
	submission, err := relays.DialTLS(b.Context(), sender.Address.Domain(), network.Submission)
	require.NoError(b, err)
	defer submission.Close()
	writer := smtp.NewClient(submission)
	require.NoError(b, writer.Auth(sasl.NewPlainClient("", sender.Address.String(), sender.Password)))
	var latencies []time.Duration
	for len(latencies) < 2 || !isDone() {
		time.Sleep(chatInterval)
		message := relaytest.NewMail(b, sender.Address)
		start := time.Now()
		require.NoError(b, writer.SendMail(sender.Address.String(), []string{recipient.Address.String()}, bytes.NewReader(message)))
		<-arrivals
		latencies = append(latencies, time.Since(start))
	}
	latencies = slices.Sorted(slices.Values(latencies[1:]))
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, phase+"-chat-p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, phase+"-chat-p99-ms")
}

// uploadBuilder builds uploads without a hold, whose packets have real
// framing and random ciphertext.
type uploadBuilder struct {
	template api.Group
}

func newUploadBuilder(t testing.TB) uploadBuilder {
	return uploadBuilder{relaytest.NewAnnouncer(t, buildLogin(0, 0).Address).BuildGroup(certtest.InitialVersion+1, buildMailboxLogin(0).Address)}
}

// maxDrawsPerAddress keeps the workload within what every release accepts.
const maxDrawsPerAddress = 16

// buildUpload discards each result of drawRecipient that has maxDrawsPerAddress in the upload already.
func (u uploadBuilder) buildUpload(drawRecipient func() address.Address) api.Upload {
	group := api.Group{SEIPDVersion: u.template.SEIPDVersion, Payload: randomizeTail(u.template.Payload)}
	drawCounts := make(map[address.Address]int, uploadSize)
	for len(group.Recipients) < uploadSize {
		recipient := drawRecipient()
		if drawCounts[recipient]++; drawCounts[recipient] <= maxDrawsPerAddress {
			group.Recipients = append(group.Recipients, api.TaggedRecipient{Address: recipient, KeyPacket: randomizeTail(u.template.Recipients[0].KeyPacket)})
		}
	}
	return relaytest.NewUpload(1, 0, group)
}

func randomizeTail(packet []byte) []byte {
	packet = slices.Clone(packet)
	_, _ = rand.Read(packet[len(packet)/4:]) // never fails
	return packet
}

// drawSkewedIndex returns an index below count. 1% of the indexes get 10% of the draws.
func drawSkewedIndex(count int) int {
	position := mathrand.Float64()
	return int(position * position * float64(count))
}

// sendUploads sends count uploads to the first relay.
func sendUploads(b *testing.B, relays *network.Network, count int, drawRecipient func() address.Address) {
	builder := newUploadBuilder(b)
	var startedCount atomic.Int64
	var uploaders errgroup.Group
	for range uploaderCount {
		uploaders.Go(func() error {
			client := api.NewClient(relays.NewHTTPTransport())
			for number := int(startedCount.Add(1)); number <= count; number = int(startedCount.Add(1)) {
				upload := builder.buildUpload(drawRecipient)
				_, err := client.PutUpload(b.Context(), buildMoverLogin(0, number), upload)
				for ; api.HasCode(err, api.CodeRateLimited); _, err = client.PutUpload(b.Context(), buildMoverLogin(0, number), upload) {
					time.Sleep(time.Second)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(b, uploaders.Wait())
}
