package mailbox_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

const (
	payloadBytes         = 1100
	keyPacketBytes       = 89
	recipientsPerPayload = 4
	senderCount          = 4
)

// BenchmarkDeliverSlices measures the receiving side of a flood on the real
// disk, until compactions have settled. One iteration is one delivery; run it
// with -benchtime 1000000x.
func BenchmarkDeliverSlices(b *testing.B) {
	for _, test := range []struct {
		name string
		// preloadFactor times b.N deliveries precede the measurement.
		accountCount, batchSize, preloadFactor int
	}{
		{"typical", 5000, 256, 0},
		{"small-batches", 5000, 4, 0},
		{"many-mailboxes", 200_000, 256, 0},
		{"full-batches", 300_000, 4096, 0},
		{"hubs", 20, 256, 0},
		{"tenfold-data", 5000, 256, 10},
	} {
		b.Run(test.name, func(b *testing.B) {
			if b.N == 1 {
				return // the harness's trial run
			}
			relay := openBenchmarkRelay(b, test.accountCount)
			stopIndexer := relay.startBackgroundWork(b)
			preloadedCount := relay.deliverSlices(b, test.preloadFactor*b.N, test.batchSize)
			relay.waitUntilSettled()
			before, storedBefore := readUsage(b), relay.store.Stats().DiskBytes
			b.ResetTimer()
			deliveredCount := relay.deliverSlices(b, b.N, test.batchSize)
			stopIndexer()
			requireElements(b, []error{relay.mailboxes.IndexJournal(b.Context())}, nil)
			relay.waitUntilSettled()
			b.StopTimer()
			after := readUsage(b)
			b.ReportMetric(measureCPUMicroseconds(before, after)/float64(deliveredCount), "cpu-µs/op")
			b.ReportMetric(float64(after.Oublock-before.Oublock)*512/float64(deliveredCount), "written-B/op")
			b.ReportMetric(float64(relay.store.Stats().DiskBytes-storedBefore)/float64(deliveredCount), "stored-B/op")
			b.ReportMetric(float64(after.Maxrss)/1024, "peak-MiB")
			storedCount := relay.fetchMessages(b)
			b.ReportMetric(measureCPUMicroseconds(after, readUsage(b))/float64(storedCount), "fetch-cpu-µs/op")
			if storedCount != preloadedCount+deliveredCount {
				b.Fatalf("mailboxes hold %d messages, expected %d", storedCount, preloadedCount+deliveredCount)
			}
		})
	}
}

func measureCPUMicroseconds(before, after syscall.Rusage) float64 {
	return float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano()) / 1000
}

func readUsage(b *testing.B) (usage syscall.Rusage) {
	requireElements(b, []error{syscall.Getrusage(syscall.RUSAGE_SELF, &usage)}, nil)
	return usage
}

type benchmarkRelay struct {
	store     *store.Store
	mailboxes *mailbox.Service
	owners    []address.Address
}

func openBenchmarkRelay(b *testing.B, accountCount int) *benchmarkRelay {
	database, err := store.Open(b.TempDir(), store.Options{})
	requireElements(b, []error{err}, nil)
	b.Cleanup(func() { requireElements(b, []error{database.Close()}, nil) })
	accounts := account.New(account.Dependencies{Store: database, Clock: clock.System(), Domain: mailboxtest.Domain})
	relay := &benchmarkRelay{store: database, mailboxes: mailbox.New(mailbox.Dependencies{Store: database, Accounts: accounts, Clock: clock.System()})}
	for len(relay.owners) < accountCount && err == nil {
		err = database.Update(b.Context(), func(tx *store.Tx) error {
			for range min(1000, accountCount) {
				owner := address.Address(fmt.Sprintf("%09x@%s", uint32(len(relay.owners))*2654435761, mailboxtest.Domain))
				if err := accounts.Create(tx, owner, mailboxtest.Password); err != nil {
					return err
				}
				relay.owners = append(relay.owners, owner)
			}
			return nil
		})
	}
	requireElements(b, []error{err}, nil)
	return relay
}

// deliverSlices returns the number of deliveries, which is deliveryCount rounded
// up to whole batches.
func (r *benchmarkRelay) deliverSlices(b *testing.B, deliveryCount, batchSize int) int {
	batchCount := (deliveryCount + batchSize - 1) / batchSize
	var startedCount atomic.Int64
	var senders errgroup.Group
	for sender := range senderCount {
		source := rand.NewChaCha8([32]byte{byte(sender)})
		senders.Go(func() error {
			for startedCount.Add(1) <= int64(batchCount) {
				if err := r.deliverBatch(b.Context(), source, batchSize); err != nil {
					return err
				}
			}
			return nil
		})
	}
	requireElements(b, []error{senders.Wait()}, nil)
	return batchCount * batchSize
}

func (r *benchmarkRelay) deliverBatch(ctx context.Context, source *rand.ChaCha8, batchSize int) error {
	random := rand.New(source)
	generateBytes := func(length int) []byte {
		data := make([]byte, length)
		_, _ = source.Read(data) // never fails
		return data
	}
	messages := make([]envelope.Envelope, batchSize/recipientsPerPayload)
	for index := range messages {
		message := envelope.Envelope{From: "keyupdate@other.test", SourceDomain: "other.test", Class: envelope.Update, Data: generateBytes(payloadBytes)}
		for range recipientsPerPayload {
			// Squaring gives 1% of the accounts 10% of the mail.
			position := random.Float64()
			message.Recipients = append(message.Recipients, r.owners[int(position*position*float64(len(r.owners)))])
			message.KeyPackets = append(message.KeyPackets, generateBytes(keyPacketBytes))
			message.DeliveryIDs = append(message.DeliveryIDs, newID(random.Int()))
		}
		messages[index] = message
	}
	return r.store.Update(ctx, func(tx *store.Tx) error {
		_, err := r.mailboxes.DeliverBatch(tx, messages)
		return err
	})
}

func (r *benchmarkRelay) waitUntilSettled() {
	for isSettled := false; !isSettled; {
		time.Sleep(50 * time.Millisecond)
		stats := r.store.Stats()
		isSettled = stats.CompactionsInProgress+stats.FlushesInProgress == 0
	}
}

// fetchMessages reads and assembles every message, mailbox by mailbox.
func (r *benchmarkRelay) fetchMessages(b *testing.B) (messageCount int) {
	err := r.store.View(b.Context(), func(reader store.Reader) error {
		for _, owner := range r.owners {
			err := r.mailboxes.Scan(reader, owner, 0, func(message mailbox.Message) (bool, error) {
				messageCount++
				_, err := r.mailboxes.ReadMessage(reader, message)
				return true, err
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	requireElements(b, []error{err}, nil)
	return messageCount
}

func (r *benchmarkRelay) startBackgroundWork(b *testing.B) (stop func()) {
	requireElements(b, []error{r.mailboxes.Load(b.Context())}, nil)
	ctx, cancel := context.WithCancel(b.Context())
	result := make(chan error, 1)
	go func() { result <- r.mailboxes.Run(ctx) }()
	return func() {
		cancel()
		requireElements(b, []error{<-result}, nil)
	}
}
