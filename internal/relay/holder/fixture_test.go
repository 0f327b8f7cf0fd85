package holder

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

const (
	fixtureRelayCount = 300
	fixtureDomain     = "relay2.test"
)

// fixture is a holder with a real queue and store. It is their transport, mailboxes and
// record relays.
type fixture struct {
	t      testing.TB
	store  *store.Store
	clock  *clock.Clock
	queue  *queue.Queue
	holder *Service
	// outageSum is how far the holder's expiry clock lags.
	outageSum time.Duration
	stop      func()

	mutex   sync.Mutex
	records map[recordLocation]record.Record
	marks   map[string]queue.Ticket
	// beforeExchange, unless nil, runs once, before the next record operations.
	beforeExchange func()
	// carryBatch, unless nil, gets each batch that is stored, and returns how long its reply takes.
	carryBatch func(queue.Batch) time.Duration
	// epoch is that of every other relay.
	epoch api.Epoch
	// downErr, unless nil, is the error of a domain that is down.
	downErr error
	// isDown is nil while all domains answer.
	isDown                    func(domain string) bool
	deliveryCount, batchCount int
	// waitCauses has the local mailboxes that defer mail.
	waitCauses map[address.Address]api.DeliveryCause
	// refusesMail makes them refuse it instead. domainState is that of every domain in a query.
	refusesMail bool
	domainState api.DomainState
	// silentDomain, unless empty, answers no query, so a request with one lasts until its timeout.
	silentDomain string
	// queryStatus, unless empty, replaces api.DeliveryAbsent.
	queryStatus                               api.DeliveryStatus
	queryCount, queryRequestCount, writeCount int
}

type recordLocation struct {
	relay string
	key   record.Key
}

func newFixture(t testing.TB, directory string, options store.Options) *fixture {
	f := &fixture{t: t, clock: clock.New(clock.Settings{}), records: map[recordLocation]record.Record{}, marks: map[string]queue.Ticket{}}
	var err error
	f.store, err = store.Open(directory, options)
	require.NoError(f.t, err)
	require.NoError(f.t, f.store.BeginEpoch(t.Context()))
	f.start()
	t.Cleanup(func() {
		f.stop()
		require.NoError(f.t, f.store.Close())
	})
	return f
}

func (f *fixture) start() {
	ctx, cancel := context.WithCancel(context.Background())
	var err error
	f.queue, err = queue.New(ctx, queue.Options{
		Domain: fixtureDomain, Store: f.store, Mailboxes: fixtureMailboxes{f}, Transport: f, Clock: f.clock,
		Slots: queue.NewSlots(f.clock, fixtureDomain, 3500*time.Millisecond),
	})
	require.NoError(f.t, err)
	f.holder, err = New(ctx, Options{
		Domain: fixtureDomain, Store: f.store, Queue: f.queue, Records: f, GetIncarnation: func() string { return "" },
		QueryDeliveries: f.queryDeliveries,
		Clock:           f.clock, ExpiryClock: f.clock.NewSteady(f.clock.Now().Add(-f.outageSum)), Logger: slog.New(slog.NewTextHandler(f.t.Output(), nil)),
	})
	require.NoError(f.t, err)
	var running sync.WaitGroup
	running.Go(func() { _ = f.queue.Run(ctx) })
	running.Go(func() { _ = f.holder.Run(ctx) })
	f.stop = func() { cancel(); running.Wait() }
}

func (f *fixture) setDown(isDown func(domain string) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isDown = isDown
}

func (f *fixture) setEpoch(epoch api.Epoch) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.epoch = epoch
}

// synchronize runs function while the relays of the fixture do nothing.
func (f *fixture) synchronize(function func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	function()
}

func (f *fixture) countDeliveries() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.deliveryCount
}

func (f *fixture) ExchangeBatch(_ context.Context, operations []api.RecordOperation) []api.RecordResult {
	var beforeExchange func()
	if f.synchronize(func() { beforeExchange, f.beforeExchange = f.beforeExchange, nil }); beforeExchange != nil {
		beforeExchange()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	results := make([]api.RecordResult, len(operations))
	for index, operation := range operations {
		location := recordLocation{operation.Relay, operation.Key}
		stored, found := f.records[location]
		if write := operation.Write; write != nil && (operation.IfSequence == nil || *operation.IfSequence == stored.Sequence) {
			f.records[location], f.writeCount = *write, f.writeCount+1
			continue
		} else if write != nil {
			results[index].Error = api.Errorf(api.CodeConflict, "conflict")
		}
		if found {
			results[index].Record = new(stored)
		}
	}
	return results
}

func (f *fixture) Deliver(ctx context.Context, batch queue.Batch) (queue.Reply, error) {
	const commitDelay = 250 * time.Millisecond
	if err := f.clock.Sleep(ctx, commitDelay); err != nil {
		return queue.Reply{}, err
	}
	var duration time.Duration
	defer func() { _ = f.clock.Sleep(ctx, duration) }()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isDown != nil && f.isDown(batch.Domain) {
		return queue.Reply{}, cmp.Or(f.downErr, errors.New("connection refused"))
	}
	reply := queue.Reply{HasMark: true, MessageCount: len(batch.Messages), Position: api.Position{Epoch: f.epoch, Sequence: uint64(f.batchCount + 1)}}
	if batch.Stream != queue.StreamUpdate {
		return reply, nil
	}
	if len(batch.Messages) > 0 && f.marks[batch.Domain] == batch.Previous {
		for _, message := range batch.Messages {
			f.marks[batch.Domain], f.deliveryCount = message.Ticket, f.deliveryCount+message.RecipientCount
		}
		if f.batchCount++; f.carryBatch != nil {
			duration = f.carryBatch(batch)
		}
	}
	reply.Mark = f.marks[batch.Domain]
	return reply, nil
}

type fixtureMailboxes struct{ *fixture }

func (m fixtureMailboxes) Deliver(_ *store.Tx, message envelope.Envelope) ([]envelope.Result, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	results := slices.Repeat([]envelope.Result{envelope.NewResult(250, "")}, len(message.Recipients))
	for index, recipient := range message.Recipients {
		if cause := m.waitCauses[recipient]; cause != "" && m.refusesMail {
			results[index] = envelope.NewResult(550, string(cause))
		} else if cause != "" {
			results[index] = envelope.NewResult(450, string(cause))
		} else {
			m.deliveryCount++
		}
	}
	return results, nil
}

func (f *fixture) queryDeliveries(ctx context.Context, _ address.Address, request api.DeliveryRequest) (report api.DeliveryReport, _ error) {
	isTimedOut := false
	defer func() {
		if isTimedOut {
			<-ctx.Done()
		}
	}()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.queryRequestCount++
	report.Domains = map[string]api.DomainReport{}
	for _, query := range request.Queries {
		report.Domains[query.Address.Domain()] = api.DomainReport{State: f.domainState}
		answer := api.DeliveryAnswer{Status: cmp.Or(f.queryStatus, api.DeliveryAbsent), Cause: f.waitCauses[query.Address]}
		if query.Address.Domain() == f.silentDomain {
			answer.Cause, isTimedOut = api.CauseDomainDown, true
		}
		if f.queryCount++; answer.Cause != "" {
			answer.Status = api.DeliveryWait
		}
		report.Answers = append(report.Answers, []api.DeliveryAnswer{answer})
	}
	return report, request.Validate()
}

func formatRelay(number int) string { return fmt.Sprintf("relay%d.test", number) }

func formatOwner(number int) address.Address {
	return address.Address(fmt.Sprintf("%016x@%s", rand.NewPCG(uint64(number), 1).Uint64(), fixtureDomain))
}

func buildPacket(source *rand.ChaCha8, tag, version byte, length int) []byte {
	packet := append(binary.BigEndian.AppendUint32([]byte{0xC0 | tag, 255}, uint32(length)), make([]byte, length)...)
	_, _ = source.Read(packet[6:])
	packet[6] = version
	return packet
}

// buildUpload returns the upload of the owner with number. As in the surge, a third of its
// recipients are on relay1.test, and 400 of them are on about 150 domains.
func (f *fixture) buildUpload(number, recipientCount int, hold time.Duration) api.Upload {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(number))
	source := rand.NewChaCha8(seed)
	random, signer := rand.New(source), record.NewSigner(seed)
	group := api.Group{SEIPDVersion: 2, Payload: buildPacket(source, 18, 2, 1100)}
	for range recipientCount {
		relay := 1
		if random.IntN(3) > 0 {
			relay = 2 + int(random.Float64()*random.Float64()*(fixtureRelayCount-1))
		}
		group.Recipients = append(group.Recipients, api.TaggedRecipient{
			Address: address.Address(fmt.Sprintf("%012x@%s", random.Uint64()>>16, formatRelay(relay))),
			Tag:     release.Tag(random.Uint64() >> 24), KeyPacket: buildPacket(source, 1, 6, 83),
		})
	}
	slices.SortFunc(group.Recipients, func(a, b api.TaggedRecipient) int { return strings.Compare(a.Address.Domain(), b.Address.Domain()) })
	seed[31] = 1
	sealed, err := release.Release{Reference: release.Reference{Version: 1, ProgressKey: record.NewSigner(seed).Key()}}.Seal(signer, seed)
	require.NoError(f.t, err)
	first := 100 + random.IntN(fixtureRelayCount-102)
	return api.Upload{
		Version: 1, Hold: api.Duration(hold), RecordRelays: []string{formatRelay(first), formatRelay(first + 1), formatRelay(first + 2)},
		ReleaseKey: signer.Key(), Release: sealed, IsPublished: true, ProgressSeed: seed[:], EncryptionKey: seed[:], Groups: []api.Group{group},
	}
}

// setRelease gives upload the version and the release record of content.
func (f *fixture) setRelease(upload *api.Upload, content release.Release) {
	signer := record.NewSigner([32]byte{1})
	sealed, err := content.Seal(signer, [32]byte(upload.EncryptionKey))
	require.NoError(f.t, err)
	upload.Version, upload.ReleaseKey, upload.Release = content.Version, signer.Key(), sealed
}

func (f *fixture) Verify(key record.Key, sealed record.Record) error { return sealed.Verify(key) }
