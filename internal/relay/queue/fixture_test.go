package queue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const (
	localDomain                 = "local.test"
	sender      address.Address = "sender@" + localDomain
	// textBytes of a message's data identify it. The rest is padding.
	textBytes = 16
)

var errConnectionRefused = errors.New("connection refused")

// testingT is the part of testing.T that rapid.T has too.
type testingT interface {
	require.TestingT
	Helper()
	Fatalf(format string, arguments ...any)
}

// remoteDisk is the durable state of a destination.
type remoteDisk struct {
	replies [StreamCount]Reply
	// copyCounts is keyed by formatDelivery.
	copyCounts map[string]int
}

func (d remoteDisk) clone() remoteDisk { return remoteDisk{d.replies, maps.Clone(d.copyCounts)} }

// remote is a model of a destination.
type remote struct {
	remoteDisk
	epoch                                                 api.Epoch
	isDead, isSilent, losesReplies, lacksMarks, isUnknown bool
	isForeign                                             bool
	batchCount, probeCount                                int
	// batchVersion is the settle version of the last batch, and probeVersion the greatest of any probe.
	batchVersion, probeVersion uint64
	// replyDelay is added to the round trip.
	replyDelay time.Duration
	// dialErr, unless nil, is the result of each request, and batchErr that of each with messages.
	dialErr, batchErr error
}

// fixture is a Queue on a store in memory, in virtual time. It is the queue's Transport,
// Mailboxes and ResultHandler, and records what they see.
type fixture struct {
	t          testingT
	disk       *vfs.MemFS
	store      *store.Store
	clock      *clock.Clock
	memory     *budget.Budget
	queue      *Queue
	stop       func()
	batchDelay time.Duration

	mutex   sync.Mutex
	remotes map[string]*remote
	// replyCodes defaults to 250.
	replyCodes map[address.Address]int
	// isCutOff is true while a queue that has lost its power is being stopped.
	isCutOff bool
	// outcomes is keyed by formatDelivery.
	outcomes map[string][]Outcome
	notified map[Ticket]int
}

func formatDelivery(text string, recipient address.Address) string {
	return text + " " + recipient.String()
}

func runFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		defer f.close()
		test(t, f)
	})
}

func newFixture(t testingT) *fixture {
	f := &fixture{
		t: t, disk: vfs.NewCrashableMem(), clock: clock.System(), batchDelay: time.Second, memory: budget.New(fullWindowBudget),
		remotes: map[string]*remote{}, replyCodes: map[address.Address]int{}, outcomes: map[string][]Outcome{}, notified: map[Ticket]int{},
	}
	f.openStore()
	f.startQueue()
	return f
}

func (f *fixture) openStore() {
	var err error
	f.store, err = store.Open("store", store.Options{FS: f.disk, CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	require.NoError(f.t, err)
}

func (f *fixture) close() {
	f.stop()
	require.NoError(f.t, f.store.Close())
}

func (f *fixture) startQueue() {
	ctx, cancel := context.WithCancel(context.Background())
	q, err := New(ctx, Options{
		Domain: localDomain, Store: f.store, Mailboxes: fixtureMailboxes{f}, Transport: f, Clock: f.clock, ExpiryClock: f.clock.NewSteady(time.Now()),
		Slots: NewSlots(f.clock, localDomain, f.batchDelay), Memory: f.memory,
	})
	require.NoError(f.t, err)
	q.HandleResults(KindSubmission, f.recordOutcomes)
	q.HandleResults(KindDrain, f.recordOutcomes)
	q.WatchAll(func(_ address.Address, ticket Ticket) { f.modify(func() { f.notified[ticket]++ }) })
	var running sync.WaitGroup
	running.Go(func() { _ = q.Run(ctx) })
	f.queue, f.stop = q, func() { cancel(); running.Wait() }
}

// restart replaces the queue with one that is rebuilt from the store.
func (f *fixture) restart() {
	f.stop()
	f.startQueue()
}

func (f *fixture) copyDisk() *vfs.MemFS {
	synctest.Wait()
	return f.disk.CrashClone(vfs.CrashCloneCfg{})
}

// restartOnDisk is a power loss if disk is current, and otherwise a restore.
func (f *fixture) restartOnDisk(disk *vfs.MemFS) {
	f.modify(func() { f.isCutOff = true })
	f.close()
	f.modify(func() { f.isCutOff = false })
	f.disk = disk
	f.openStore()
	f.startQueue()
}

func (f *fixture) recordOutcomes(tx *store.Tx, reference []byte, outcomes []Outcome) error {
	tx.OnCommit(func() {
		f.modify(func() {
			for _, outcome := range outcomes {
				if key := formatDelivery(string(reference), outcome.Recipient); !f.isCutOff {
					f.outcomes[key] = append(f.outcomes[key], outcome)
				}
			}
		})
	})
	return nil
}

func (f *fixture) modify(function func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	function()
}

func (f *fixture) useRemote(domain string, use func(*remote)) {
	f.modify(func() {
		if f.remotes[domain] == nil {
			f.remotes[domain] = &remote{remoteDisk: remoteDisk{copyCounts: map[string]int{}}, epoch: 1}
		}
		use(f.remotes[domain])
	})
}

func (f *fixture) Deliver(ctx context.Context, batch Batch) (reply Reply, err error) {
	texts := make([]string, len(batch.Messages))
	for index, message := range batch.Messages {
		if texts[index], err = f.readText(ctx, message.Envelope); err != nil {
			return Reply{}, err
		}
	}
	delay := time.Millisecond
	f.useRemote(batch.Domain, func(r *remote) { delay += r.replyDelay })
	time.Sleep(delay)
	var isSilent bool
	f.useRemote(batch.Domain, func(r *remote) {
		if isSilent = r.isSilent; len(batch.Messages) == 0 {
			r.probeCount, r.probeVersion = r.probeCount+1, max(r.probeVersion, batch.SettleVersion)
		} else {
			r.batchCount, r.batchVersion = r.batchCount+1, batch.SettleVersion
		}
		if r.isDead || r.isUnknown && batch.IsKnownDomain || r.isSilent || f.isCutOff || slices.Contains(texts, "poison") {
			err = errConnectionRefused
		} else if r.dialErr != nil || r.batchErr != nil && len(batch.Messages) > 0 {
			err = cmp.Or(r.dialErr, r.batchErr)
		} else if reply = f.receiveBatch(r, batch, texts); r.losesReplies {
			reply, err = Reply{}, io.ErrUnexpectedEOF
		}
		reply.IsForeign = r.isForeign
	})
	if isSilent {
		select {
		case <-ctx.Done():
		case <-time.After(time.Minute):
		}
	}
	return reply, err
}

func (f *fixture) readText(ctx context.Context, message envelope.Envelope) (text string, err error) {
	data, err := message.OpenData(ctx, f.store)
	if err == nil {
		_, err = fmt.Fscan(io.LimitReader(data, textBytes), &text)
	}
	return text, err
}

func (f *fixture) receiveBatch(r *remote, batch Batch, texts []string) Reply {
	stored := &r.replies[batch.Stream]
	var position api.Position
	if len(batch.Messages) > 0 && (r.lacksMarks || r.isUnknown || stored.Mark == batch.Previous) {
		reply := Reply{MessageCount: len(batch.Messages), IsUnknownDomain: r.isUnknown}
		for index, message := range batch.Messages {
			reply.Exceptions = AppendExceptions(reply.Exceptions, message.Ticket.Sequence, f.receiveMessage(r, message.Unpack(batch.Domain).Recipients, texts[index], message.SendsWhole))
		}
		if r.lacksMarks || r.isUnknown {
			return reply
		}
		position = api.Position{Epoch: r.epoch, Sequence: uint64(r.batchCount)}
		*stored = Reply{Mark: batch.Messages[len(batch.Messages)-1].Ticket, SettleVersion: batch.SettleVersion, Exceptions: reply.Exceptions}
	}
	reply := *stored
	if batch.IsPing {
		reply = Reply{Mark: batch.Previous}
	}
	reply.HasMark, reply.IsUnknownDomain, reply.MessageCount = !r.lacksMarks && !r.isUnknown, r.isUnknown, len(batch.Messages)
	if reply.HasMark {
		if reply.Position, reply.Epoch = position, r.epoch; reply.Epoch != batch.KnownEpoch {
			reply.Lineage = api.Lineage{{Epoch: reply.Epoch}}
		}
	}
	return reply
}

func (f *fixture) receiveMessage(r *remote, recipients []address.Address, text string, isWhole bool) (results []envelope.Result) {
	for _, recipient := range recipients {
		code := f.replyCodes[recipient]
		if r.isUnknown {
			code = 550
		} else if code == 0 || code == envelope.CodeSendWhole && isWhole {
			code = 250
			r.copyCounts[formatDelivery(text, recipient)]++
		}
		results = append(results, envelope.NewResult(code, "scripted"))
	}
	return results
}

type fixtureMailboxes struct{ *fixture }

func (m fixtureMailboxes) Deliver(tx *store.Tx, message envelope.Envelope) (results []envelope.Result, err error) {
	if message.HasBody() {
		if message.Data, err = tx.GetBlob(message.Body.ID); err != nil {
			return nil, err
		}
	}
	text, err := m.readText(context.Background(), message)
	m.useRemote(localDomain, func(r *remote) { results = m.receiveMessage(r, message.Recipients, text, true) })
	return results, err
}

// buildMessage returns a message of size bytes that starts with text. An update is sliced.
func buildMessage(class envelope.Class, text string, size int, recipients ...address.Address) envelope.Envelope {
	message := envelope.Envelope{From: sender, Recipients: recipients, Class: class, Data: fmt.Appendf(nil, "%-*s", textBytes, text)}
	if message.Data = append(message.Data, make([]byte, max(size-textBytes, 0))...); class == envelope.Update {
		message.KeyPackets = slices.Repeat([][]byte{[]byte("key")}, len(recipients))
	}
	return message
}

func (f *fixture) tryAppend(message envelope.Envelope, terms Terms) (ticket Ticket, err error) {
	return ticket, f.store.Update(context.Background(), func(tx *store.Tx) (err error) {
		ticket, err = f.queue.Append(tx, message, terms)
		return err
	})
}

// enqueue queues a small tracked message whose reference is text.
func (f *fixture) enqueue(class envelope.Class, text string, recipients ...address.Address) Ticket {
	f.t.Helper()
	ticket, err := f.tryAppend(buildMessage(class, text, 0, recipients...), Terms{Owner: sender, IsTracked: true, Origin: Origin{KindDrain, []byte(text)}})
	require.NoError(f.t, err)
	return ticket
}

// enqueueLeased queues a tracked update whose lease ends in two minutes.
func (f *fixture) enqueueLeased(text string, recipients ...address.Address) Ticket {
	f.t.Helper()
	ticket, err := f.tryAppend(buildMessage(envelope.Update, text, 0, recipients...), Terms{Owner: sender, IsTracked: true, NotAfter: f.clock.Now().Add(2 * time.Minute)})
	require.NoError(f.t, err)
	return ticket
}

func (f *fixture) tryGetProgress(ticket Ticket) (progress Progress, err error) {
	return progress, f.store.View(context.Background(), func(reader store.Reader) (err error) {
		progress, err = f.queue.GetProgress(reader, sender, ticket)
		return err
	})
}

// listLost returns the domains whose marks have shown the loss of a tracked message.
func (f *fixture) listLost(ticket Ticket) (domains []string) {
	require.NoError(f.t, f.store.View(context.Background(), func(reader store.Reader) error {
		message, err := loadTrackedMessage(reader, buildReceiptKey(sender, ticket.Sequence))
		skipped, _ := message.listExceptions(&Progress{})
		f.queue.mutex.Lock()
		defer f.queue.mutex.Unlock()
		message.visitDomains(ticket.Sequence, func(domain string, lastSequence uint64) {
			if d := f.queue.destinations[domain]; d != nil && !skipped[domain] && d.streams[message.kind].hasLost(ticket.Sequence, message.getLastSequence(domain, lastSequence)) {
				domains = append(domains, domain)
			}
		})
		return err
	}))
	return domains
}

// requireProgress compares the pending, skipped, lost and down domains and the exceptions.
func (f *fixture) requireProgress(ticket Ticket, expected string) {
	f.t.Helper()
	progress, err := f.tryGetProgress(ticket)
	require.NoError(f.t, err)
	var exceptions []string
	for recipient, result := range progress.Exceptions {
		exceptions = append(exceptions, fmt.Sprint(recipient, ":", result.Code))
	}
	down := slices.DeleteFunc(slices.Concat(progress.Pending, progress.Skipped, slices.Collect(maps.Keys(progress.Positions))), func(domain string) bool {
		return f.queue.GetDestination(domain).DownSince.IsZero()
	})
	actual := ""
	for _, list := range []struct {
		name  string
		items []string
	}{
		{"pending", progress.Pending}, {"skipped", progress.Skipped}, {"lost", f.listLost(ticket)}, {"down", down}, {"exceptions", exceptions},
	} {
		if len(list.items) > 0 {
			actual += fmt.Sprint(list.name, slices.Sorted(slices.Values(list.items)))
		}
	}
	if actual != expected {
		f.t.Fatalf("progress is %q, expected %q", actual, expected)
	}
}

func (f *fixture) countCopies(text string, recipient address.Address) (count int) {
	f.useRemote(recipient.Domain(), func(r *remote) { count = r.copyCounts[formatDelivery(text, recipient)] })
	return count
}

func (f *fixture) requireCopies(text string, expected int, recipients ...address.Address) {
	f.t.Helper()
	for _, recipient := range recipients {
		if count := f.countCopies(text, recipient); count != expected {
			f.t.Fatalf("%s has %d copies of %q, expected %d; the queue has %+v", recipient, count, text, expected, f.queue.Stats())
		}
	}
}

// formatOutcomes lists the outcomes of text for recipient.
func (f *fixture) formatOutcomes(text string, recipient address.Address) string {
	var names []string
	f.modify(func() {
		for index, outcome := range f.outcomes[formatDelivery(text, recipient)] {
			if names = append(names, outcome.Result.Status.String()); outcome.Delayed {
				names[index] = "delayed"
			}
		}
	})
	return fmt.Sprint(names)
}

func (f *fixture) countRows(tables ...store.Table) (count int) {
	require.NoError(f.t, f.store.View(context.Background(), func(reader store.Reader) (err error) {
		for _, table := range tables {
			err = errors.Join(err, scanTable(reader, table, func(*store.KeyDecoder, []byte) error { count++; return nil }))
		}
		return err
	}))
	return count
}

// requireEmpty waits for the last checkpoint, and requires that nothing is queued, charged
// or reserved.
func (f *fixture) requireEmpty() {
	f.t.Helper()
	time.Sleep(time.Minute)
	stats, rowCount := f.queue.Stats(), f.countRows(tableLog, tableBacklog, tableRetry, tableUsage)
	f.queue.mutex.Lock()
	defer f.queue.mutex.Unlock()
	if stats.PendingDeliveries+stats.QuarantinedMessages+rowCount+len(f.queue.windowUsage) != 0 || f.memory.GetStats().Held != 0 {
		f.t.Fatalf("the queue has %+v, %d rows, the charges %v and %d reserved bytes", stats, rowCount, f.queue.windowUsage, f.memory.GetStats().Held)
	}
}
