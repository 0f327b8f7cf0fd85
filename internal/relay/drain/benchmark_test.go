package drain_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/governor"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
)

// The proportions of the largest relays in scenarios/vostok.
const (
	recipientsPerMover = 70
	forwardsPerMover   = 16
	workerCount        = 256
)

// BenchmarkLargeRelay measures the store of the two kinds of large relay in a
// mass move, without the network. One iteration is one mover and one account;
// run it with -benchtime 100000x.
func BenchmarkLargeRelay(b *testing.B) {
	runUnlessTrial(b, "closing", func(b *testing.B) {
		relay := openLargeRelay(b)
		deliveryCount := b.N * recipientsPerMover
		relay.measurePhase("event", b.N, deliveryCount, relay.moveAway)
		if forwardedCount := int(relay.forwardedCount.Load()); forwardedCount != deliveryCount {
			b.Fatalf("%d updates were forwarded, expected %d", forwardedCount, deliveryCount)
		}
		relay.fetchAllMail(deliveryCount)
	})
	// In scenarios/vostok-surge all drains start before the first update, and updates come in batches.
	runUnlessTrial(b, "surge", func(b *testing.B) {
		const moversPerBatch, chunksPerMover = 8, 2
		relay, batchCount := openLargeRelay(b), b.N/moversPerBatch
		relay.runForEachMover(b.N, relay.startDrain)
		deliveryCount := batchCount * moversPerBatch * recipientsPerMover
		relay.measurePhase("event", batchCount, deliveryCount, func(batch int) error {
			updates := make([]envelope.Envelope, moversPerBatch*chunksPerMover)
			for index := range updates {
				updates[index] = relay.buildUpdate(batch*len(updates)+index, recipientsPerMover/chunksPerMover)
			}
			return relay.deliverUpdates(updates...)
		})
		// The queue truncates its log, the journal is indexed, and the collector frees the files of both.
		relay.measurePhase("cleanup", 1, deliveryCount, func(int) error { return clock.System().Sleep(b.Context(), 4*time.Minute) })
	})
	// The closing relay restarts when 70% have moved. The next 3% are measured,
	// which is a minute of the event.
	runUnlessTrial(b, "restart", func(b *testing.B) {
		relay := openLargeRelay(b)
		earlierCount, moverCount := b.N*70/100, max(b.N*3/100, 1)
		relay.measurePhase("event", earlierCount, max(earlierCount, 1)*recipientsPerMover, relay.moveAway)
		relay.stop()
		relay.start()
		relay.measurePhase("restart", moverCount, moverCount*recipientsPerMover, func(mover int) error { return relay.moveAway(earlierCount + mover) })
	})
	runUnlessTrial(b, "destination", func(b *testing.B) {
		relay := openLargeRelay(b)
		deliveryCount := b.N * (recipientsPerMover + forwardsPerMover)
		relay.measurePhase("event", b.N, deliveryCount, func(mover int) error {
			updates := []envelope.Envelope{relay.buildUpdate(mover, recipientsPerMover)}
			for range forwardsPerMover {
				forward := relay.buildUpdate(rand.IntN(mover+1), 1)
				forward.Recipients[0], forward.IsForwarded = buildOwner(mover), true
				updates = append(updates, forward)
			}
			return relay.deliverUpdates(updates...)
		})
		relay.fetchAllMail(deliveryCount)
	})
}

// runUnlessTrial skips the harness's first run, whose one account would be every recipient.
func runUnlessTrial(b *testing.B, name string, run func(*testing.B)) {
	b.Run(name, func(b *testing.B) {
		if b.N > 1 {
			run(b)
		}
	})
}

type largeRelay struct {
	b              *testing.B
	directory      string
	stop           func()
	store          *store.Store
	accounts       *account.Service
	mailboxes      *mailbox.Service
	queue          *queue.Queue
	drains         *drain.Service
	forwardedCount atomic.Int64
}

func buildOwner(index int) address.Address {
	return address.Address(fmt.Sprintf("%09x@%s", uint32(index)*2654435761, mailboxtest.Domain))
}

func openLargeRelay(b *testing.B) *largeRelay {
	r := &largeRelay{b: b, directory: b.TempDir()}
	go governor.Run(b.Context()) // The peak memory depends on its settings of the garbage collector.
	r.start()
	b.Cleanup(func() { r.stop() })
	r.runForEachMover(b.N, func(mover int) error {
		return r.store.Update(b.Context(), func(tx *store.Tx) error { return r.accounts.Create(tx, buildOwner(mover), mailboxtest.Password) })
	})
	return r
}

// start opens the store and runs the services, and sets r.stop.
func (r *largeRelay) start() {
	ctx, cancel := context.WithCancel(r.b.Context())
	timeSource, logger := clock.System(), slog.Default()
	var err error
	r.store, err = store.Open(r.directory, store.Options{})
	require.NoError(r.b, err)
	r.accounts = account.New(account.Dependencies{Store: r.store, Clock: timeSource, Domain: mailboxtest.Domain})
	r.mailboxes = mailbox.New(mailbox.Dependencies{Store: r.store, Accounts: r.accounts, Clock: timeSource})
	require.NoError(r.b, r.mailboxes.Load(ctx))
	r.queue, err = queue.New(ctx, queue.Options{Domain: mailboxtest.Domain, Store: r.store, Mailboxes: r.mailboxes, Transport: r, Clock: timeSource})
	require.NoError(r.b, err)
	r.drains = drain.New(drain.Options{
		GetClosingDate: shutdown.GetClosingDate,
		Store:          r.store, Accounts: r.accounts, Mailboxes: r.mailboxes, Queue: r.queue, Clock: timeSource, Logger: logger, Duration: day,
	})
	var services errgroup.Group
	for _, run := range []func(context.Context) error{r.mailboxes.Run, r.queue.Run, r.drains.Run} {
		services.Go(func() error { return run(ctx) })
	}
	r.stop = func() {
		cancel()
		require.NoError(r.b, services.Wait())
		require.NoError(r.b, r.store.Close())
	}
}

// moveAway delivers the update of mover, and starts its drain.
func (r *largeRelay) moveAway(mover int) error {
	if err := r.deliverUpdates(r.buildUpdate(mover, recipientsPerMover)); err != nil {
		return err
	}
	return r.startDrain(mover)
}

// startDrain sends 70% of the movers to three relays, and the others to 296.
func (r *largeRelay) startDrain(mover int) error {
	relayIndex := mover % 3
	if mover%10 >= 7 {
		relayIndex = 3 + mover/10%296
	}
	_, err := r.drains.Start(r.b.Context(), buildOwner(mover), api.DrainRequest{
		Version: 1, ForwardTo: []address.Address{address.Address(fmt.Sprintf("%09x@new%d.test", mover, relayIndex))},
	})
	return err
}

// Deliver implements queue.Transport for destinations that accept everything.
func (r *largeRelay) Deliver(_ context.Context, batch queue.Batch) (queue.Reply, error) {
	reply := queue.Reply{HasMark: true, Mark: batch.Previous, MessageCount: len(batch.Messages)}
	for _, message := range batch.Messages {
		r.forwardedCount.Add(int64(message.RecipientCount))
		reply.Mark = message.Ticket
	}
	return reply, nil
}

// buildUpdate returns the payload of mover for recipientCount random accounts.
func (r *largeRelay) buildUpdate(mover, recipientCount int) envelope.Envelope {
	const payloadBytes, keyPacketBytes = 1100, 89
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(mover))
	data := make([]byte, payloadBytes+recipientCount*keyPacketBytes)
	_, _ = rand.NewChaCha8(seed).Read(data) // It never fails.
	update := envelope.Envelope{
		From: "keyupdate@other.test", SourceDomain: "other.test", Class: envelope.Update,
		Data: data[:payloadBytes], KeyPackets: slices.Collect(slices.Chunk(data[payloadBytes:], keyPacketBytes)),
	}
	for range recipientCount {
		update.Recipients = append(update.Recipients, buildOwner(rand.IntN(r.b.N)))
		update.DeliveryIDs = append(update.DeliveryIDs, api.DeliveryID(binary.BigEndian.AppendUint64(nil, rand.Uint64()|1)))
	}
	return update
}

func (r *largeRelay) deliverUpdates(updates ...envelope.Envelope) error {
	return r.store.Update(r.b.Context(), func(tx *store.Tx) error {
		_, err := r.mailboxes.DeliverBatch(tx, updates)
		return err
	})
}

func (r *largeRelay) runForEachMover(moverCount int, run func(mover int) error) {
	var startedCount atomic.Int64
	var workers errgroup.Group
	for range workerCount {
		workers.Go(func() error {
			for mover := int(startedCount.Add(1)) - 1; mover < moverCount; mover = int(startedCount.Add(1)) - 1 {
				if err := run(mover); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(r.b, workers.Wait())
}

// measurePhase reports the cost per message of run, until the relay has settled.
func (r *largeRelay) measurePhase(name string, moverCount, messageCount int, run func(mover int) error) {
	var before, after syscall.Rusage
	require.NoError(r.b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	start := time.Now()
	r.runForEachMover(moverCount, run)
	for isSettled := false; !isSettled; time.Sleep(50 * time.Millisecond) {
		drains, err := r.drains.GetStats(r.b.Context())
		require.NoError(r.b, err)
		stats := r.store.Stats()
		isSettled = drains.Backlogs == 0 && r.queue.Stats().PendingDeliveries == 0 && stats.CompactionsInProgress+stats.FlushesInProgress == 0
	}
	require.NoError(r.b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	cpuNanoseconds := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	for unit, total := range map[string]float64{
		"cpu-µs": float64(cpuNanoseconds) / 1000, "wall-µs": float64(time.Since(start).Microseconds()), "written-B": float64(after.Oublock-before.Oublock) * 512,
	} {
		r.b.ReportMetric(total/float64(messageCount), name+"-"+unit)
	}
	r.b.ReportMetric(float64(r.store.Stats().DiskBytes)/float64(messageCount), "stored-B")
	r.b.ReportMetric(float64(after.Maxrss)/1024, "peak-MiB")
}

func (r *largeRelay) fetchAllMail(expectedCount int) {
	var fetchedCount atomic.Int64
	r.measurePhase("fetch", r.b.N, expectedCount, func(mover int) error {
		return r.store.View(r.b.Context(), func(reader store.Reader) error {
			return r.mailboxes.Scan(reader, buildOwner(mover), 0, func(message mailbox.Message) (bool, error) {
				fetchedCount.Add(1)
				_, err := r.mailboxes.ReadMessage(reader, message)
				return true, err
			})
		})
	})
	if int(fetchedCount.Load()) != expectedCount {
		r.b.Fatalf("mailboxes hold %d messages, expected %d", fetchedCount.Load(), expectedCount)
	}
}
