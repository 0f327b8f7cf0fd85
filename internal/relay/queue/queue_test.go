package queue

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

const (
	one, two                   = "one.test", "two.test"
	alice, bob address.Address = "alice@" + one, "bob@" + one
	carol      address.Address = "carol@" + two
)

func buildRecipients(count int, format string) (recipients []address.Address) {
	for index := range count {
		recipients = append(recipients, address.Address(fmt.Sprintf(format, index)))
	}
	return recipients
}

func TestEachRecipientHasItsOwnResult(t *testing.T) {
	for _, domain := range []address.Address{one, "stock.test", localDomain} {
		runFixture(t, func(t *testing.T, f *fixture) {
			accepting, unknown, full := "accepting@"+domain, "unknown@"+domain, "full@"+domain
			f.useRemote("stock.test", func(r *remote) { r.lacksMarks, f.replyCodes[unknown], f.replyCodes[full] = true, 550, 452 })
			ticket := f.enqueue(envelope.Chat, "text", accepting, unknown, full, accepting)
			time.Sleep(time.Minute)
			f.requireProgress(ticket, fmt.Sprintf("exceptions[%s:452 %s:550]", full, unknown))
			if stats := f.queue.Stats(); stats.PendingDeliveries != 1 || stats.Destinations[0].DeferredDeliveries != 1 {
				t.Errorf("Stats returned %+v, expected one deferred delivery", stats)
			}
			f.modify(func() { clear(f.replyCodes) })
			time.Sleep(2 * time.Minute)
			f.requireEmpty()
			f.requireProgress(ticket, fmt.Sprintf("exceptions[%s:550]", unknown))
			f.requireCopies("text", 1, accepting, full)
			for recipient, expected := range map[address.Address]string{accepting: "[delivered]", unknown: "[refused]", full: "[deferred delivered]"} {
				if actual := f.formatOutcomes("text", recipient); actual != expected {
					t.Errorf("%s has the outcomes %s, expected %s", recipient, actual, expected)
				}
			}
		})
	}
}

func TestAbortedTransactionQueuesNothing(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		errAbort := errors.New("abort")
		if err := f.store.Update(t.Context(), func(tx *store.Tx) error {
			return errors.Join(f.queue.Enqueue(tx, buildMessage(envelope.Chat, "aborted", 0, alice), Origin{}), errAbort)
		}); !errors.Is(err, errAbort) {
			t.Fatalf("Update returned %v, expected %v", err, errAbort)
		}
		f.enqueue(envelope.Chat, "committed", alice)
		f.requireEmpty()
		f.requireCopies("aborted", 0, alice)
		f.requireCopies("committed", 1, alice)
	})
}

func TestHealthyDeliveriesWriteNoRowAndShareBatches(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const uploadCount, domainCount = 100, 150
		recipients, rowsBefore := buildRecipients(domainCount, "user@%d.test"), backlogRowCount.Get()
		for index := range uploadCount {
			f.enqueueLeased(fmt.Sprint(index), recipients...)
			time.Sleep(f.batchDelay / 25)
		}
		f.requireEmpty()
		f.requireCopies("99", 1, recipients...)
		f.useRemote("7.test", func(r *remote) {
			if rowCount := backlogRowCount.Get() - rowsBefore; rowCount > 0 || r.batchCount > 7 || len(f.notified) != uploadCount {
				t.Errorf("%d uploads in 4 slots took %d rows and %d batches, and %d were notified", uploadCount, rowCount, r.batchCount, len(f.notified))
			}
		})
	})
}

func TestSilentDestinationAndLargeMailBlockNobodyAndPinNothing(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.useRemote(one, func(r *remote) { r.isSilent = true })
		var ticket Ticket
		for index, size := range []int{0, maxCopiedBytes + 1, SmallBytes + 1, MediumBytes + 1, 0} {
			var err error
			ticket, err = f.tryAppend(buildMessage(envelope.Chat, fmt.Sprint(index), size, alice, carol), Terms{Owner: sender, IsTracked: true})
			require.NoError(f.t, err)
			time.Sleep(10 * time.Millisecond)
			f.requireCopies(fmt.Sprint(index), 1, carol)
		}
		time.Sleep(stallTimeout)
		f.requireProgress(ticket, "pending[one.test]down[one.test]")
		time.Sleep(time.Minute)
		if logCount, backlogCount := f.countRows(tableLog), f.countRows(tableBacklog); logCount != 0 || backlogCount != 5 || f.queue.Stats().OldestAge < time.Minute {
			t.Errorf("the log has %d rows and the backlog %d, with %+v; expected 0 and 5", logCount, backlogCount, f.queue.Stats())
		}
		f.useRemote(one, func(r *remote) { r.isSilent = false })
		time.Sleep(time.Minute)
		f.requireEmpty()
		for index := range 5 {
			f.requireCopies(fmt.Sprint(index), 1, alice, carol)
		}
	})
}

func TestSmallMailFlowsWhileSlowDestinationsHoldAllMemory(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		var held []*budget.Reservation
		for amount := int64(1 << 20); amount > 0; {
			if reservation, err := f.memory.TryReserve(budget.IdentifyPeer(fmt.Sprint(len(held))), amount); err == nil {
				held = append(held, reservation)
			} else {
				amount /= 2
			}
		}
		_, err := f.tryAppend(buildMessage(envelope.Chat, "photo", MediumBytes, alice), Terms{})
		require.NoError(f.t, err)
		recipients := buildRecipients(MaxMessageRecipients, "user%d@"+one)
		for index := range 20 {
			f.enqueue(envelope.Class(index%2), fmt.Sprint(index), recipients...)
		}
		time.Sleep(time.Minute)
		f.requireCopies("18", 1, recipients...)
		f.requireCopies("19", 1, recipients...)
		f.requireCopies("photo", 0, alice)
		for _, reservation := range held {
			reservation.Release()
		}
		f.requireEmpty()
		f.requireCopies("photo", 1, alice)
	})
}

func TestBacklogIsGoneSoonAfterAShortOutage(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.useRemote(one, func(r *remote) { r.isDead = true })
		recipients := buildRecipients(40, "user%d@"+one)
		for index := range 600 {
			f.enqueue(envelope.Update, fmt.Sprint(index), recipients...)
			time.Sleep(time.Second / 2)
		}
		if state := f.queue.GetDestination(one); state.IsConnected || !state.HasBacklog || state.DownSince.IsZero() {
			t.Errorf("the state of a dead destination is %+v", state)
		}
		f.useRemote(one, func(r *remote) { r.isDead, r.batchCount = false, 0 })
		time.Sleep(minBackoffLimit + 2*time.Second)
		if state := f.queue.GetDestination(one); f.queue.Stats().PendingDeliveries > 0 || state != (Destination{IsConnected: true, LastOutage: state.LastOutage, RecoveredAt: state.RecoveredAt, UpdateRoom: state.UpdateRoom}) {
			t.Errorf("the destination has the state %+v and %+v", state, f.queue.Stats())
		}
		f.useRemote(one, func(r *remote) {
			if r.batchCount > 5 {
				t.Errorf("24,000 deliveries took %d batches", r.batchCount)
			}
		})
		f.requireEmpty()
	})
}

func TestRestartReadsNoMailForDeadDestinations(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		recipients := buildRecipients(2*maxStrangerAttempts, "user@%d.test")
		for _, recipient := range recipients {
			f.useRemote(recipient.Domain(), func(r *remote) { r.isDead = true })
		}
		_, err := f.tryAppend(buildMessage(envelope.Chat, "text", 900<<10, recipients...), Terms{Owner: sender})
		require.NoError(f.t, err)
		time.Sleep(2 * time.Minute)
		countBatches := func() (count int) {
			f.modify(func() {
				for _, r := range f.remotes {
					count += r.batchCount
				}
			})
			return count
		}
		countBefore := countBatches()
		f.restart()
		time.Sleep(time.Minute)
		if count, stats := countBatches()-countBefore, f.queue.Stats(); count > 0 || stats.PendingDeliveries != len(recipients) {
			t.Errorf("%d batches were built, and %d deliveries are pending; expected 0 and %d", count, stats.PendingDeliveries, len(recipients))
		}
	})
}

func TestDeferredMailIsReportedDelayedOnceAndThenExpires(t *testing.T) {
	for name, applyCause := range map[string]func(*fixture, *remote){
		"dead destination": func(_ *fixture, r *remote) { r.isDead = true },
		"full mailbox":     func(f *fixture, _ *remote) { f.replyCodes[alice] = 452 },
	} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.useRemote(one, func(r *remote) { applyCause(f, r) })
			const messageCount = maxPageEntries + 10
			var ticket Ticket
			for index := range messageCount {
				ticket = f.enqueue(envelope.Class(index%2), fmt.Sprint(index), alice)
			}
			requireOutcomes := func(expected string) {
				t.Helper()
				for index := range messageCount {
					if actual := f.formatOutcomes(fmt.Sprint(index), alice); actual != expected {
						t.Fatalf("%s: message %d has the outcomes %s, expected %s", name, index, actual, expected)
					}
				}
			}
			time.Sleep(DelayThreshold - time.Second)
			requireOutcomes("[deferred]")
			time.Sleep(time.Minute)
			f.restart()
			// A wall clock that is wrong expires nothing.
			f.clock.Step(2 * timing.QueueLifetime)
			time.Sleep(20 * time.Minute)
			requireOutcomes("[deferred delayed]")
			f.clock.Jump(timing.QueueLifetime)
			// An attempt that began before the jump refuses nothing, and is repeated after the longest backoff.
			time.Sleep(15 * time.Minute)
			f.requireEmpty()
			requireOutcomes("[deferred delayed refused]")
			if progress, err := f.tryGetProgress(ticket); err != nil || !progress.IsSettled() || progress.Exceptions[alice].Code != 554 {
				t.Errorf("%s: GetProgress returned %+v and %v, expected a refusal", name, progress, err)
			}
			f.clock.Jump(timing.ReceiptLifetime)
			time.Sleep(time.Minute)
			if rowCount := f.countRows(tableReceipts, tableStreams); rowCount > 0 {
				t.Errorf("%s: %d rows outlive timing.ReceiptLifetime", name, rowCount)
			}
		})
	}
}

func TestOldMailIsNotRefusedWithoutANewAttempt(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.useRemote(one, func(r *remote) { r.isDead = true })
		f.enqueue(envelope.Update, "text", alice)
		time.Sleep(time.Minute)
		f.useRemote(one, func(r *remote) { r.isDead = false })
		f.clock.Jump(2 * timing.QueueLifetime)
		f.requireEmpty()
		f.requireCopies("text", 1, alice)
	})
}

func TestBodyIsSharedAndDeletedWithItsLastRecipient(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		recipients := append(buildRecipients(2*MaxMessageRecipients+1, "user%d@"+one), buildRecipients(MaxMessageRecipients+1, "user%d@"+localDomain)...)
		message := buildMessage(envelope.Chat, "text", 2*MediumBytes, append(recipients, carol)...)
		body, err := f.store.WriteBody(t.Context(), bytes.NewReader(message.Data))
		require.NoError(f.t, err)
		message.Data, message.Body = nil, body
		f.useRemote(two, func(r *remote) { r.isDead, f.replyCodes[recipients[1500]] = true, 452 })
		ticket, err := f.tryAppend(message, Terms{Owner: sender, IsTracked: true})
		require.NoError(f.t, err)
		time.Sleep(2 * time.Minute)
		f.requireProgress(ticket, "pending[two.test]down[two.test]exceptions[user1500@one.test:452]")
		f.useRemote(two, func(r *remote) { r.isDead = false; clear(f.replyCodes) })
		time.Sleep(5 * time.Minute)
		f.requireEmpty()
		f.requireCopies("text", 1, message.Recipients...)
		if _, err := f.store.OpenBody(t.Context(), body.ID); !errors.Is(err, store.ErrBlobNotFound) {
			t.Errorf("OpenBody after the last delivery returned %v, expected ErrBlobNotFound", err)
		}
	})
}

func TestUnreadableBodyBlocksNothingBehindIt(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.useRemote(one, func(r *remote) { r.isDead = true })
		var tickets []Ticket
		for _, text := range []string{"before", "damaged", "after"} {
			ticket, err := f.tryAppend(buildMessage(envelope.Chat, text, SmallBytes+1, alice), Terms{Owner: sender, IsTracked: true})
			require.NoError(f.t, err)
			tickets = append(tickets, ticket)
		}
		time.Sleep(time.Minute)
		require.NoError(f.t, f.store.Update(t.Context(), func(tx *store.Tx) error {
			key := buildStreamKey(tableBacklog, one, StreamMedium).AppendUint64(tickets[1].Sequence)
			return scanRows(tx, key, key.End(), func(_ []byte, row *section) (bool, error) {
				removeBlobData(tx, row.entry.Envelope.Body.ID)
				return false, nil
			})
		}))
		f.useRemote(one, func(r *remote) { r.isDead = false })
		time.Sleep(time.Minute)
		f.requireCopies("before", 1, alice)
		f.requireCopies("after", 1, alice)
		f.requireProgress(tickets[1], "exceptions[alice@one.test:451]")
	})
}

func TestDamagedLogEntryBecomesAnUnknownTicket(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.stop()
		damaged, intact := f.enqueueLeased("damaged", buildRecipients(999, "user%d@"+one)...), f.enqueueLeased("intact", buildRecipients(999, "user%d@"+one)...)
		require.NoError(f.t, f.store.Update(t.Context(), func(tx *store.Tx) error {
			removeBlobData(tx, f.queue.windows[StreamUpdate].items[0].blob)
			return nil
		}))
		f.startQueue()
		f.requireEmpty()
		f.requireProgress(intact, "")
		if _, err := f.tryGetProgress(damaged); !errors.Is(err, ErrUnknownTicket) {
			t.Errorf("GetProgress returned %v, expected ErrUnknownTicket", err)
		}
	})
}

func removeBlobData(tx *store.Tx, id store.BlobID) {
	const tableBlobLocations = 0x08 // Of package store.
	tx.Delete(store.NewKey(tableBlobLocations).AppendUint64(uint64(id)))
}

func TestMessageOnWhichTheDestinationFailsBlocksNothingBehindIt(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		var poison Ticket
		for index := range 500 {
			if f.enqueue(envelope.Update, fmt.Sprint(index), alice); index == 333 {
				poison = f.enqueue(envelope.Update, "poison", alice)
			}
		}
		time.Sleep(2 * time.Minute)
		f.requireCopies("333", 1, alice)
		f.requireCopies("499", 1, alice)
		if progress, err := f.tryGetProgress(poison); err != nil || progress.Exceptions[alice].Code != 451 {
			t.Errorf("GetProgress returned %+v and %v, expected a deferral", progress, err)
		}
	})
}

func TestOwnerOverQuotaDelaysOnlyTheirOwnMailToLaggingDestinations(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.restartOnDisk(vfs.NewMem()) // A disk that can crash copies a file at each fsync.
		f.useRemote(one, func(r *remote) { r.isDead = true })
		var err error
		for count := 0; err == nil; count++ {
			if _, err = f.tryAppend(buildMessage(envelope.Chat, "filler", SmallBytes, alice), Terms{Owner: sender}); count > 1400 {
				t.Fatalf("%d messages of 48 KiB were accepted", count)
			}
			time.Sleep(10 * time.Millisecond)
		}
		if !errors.Is(err, ErrLimited) || !slices.Equal(api.ParseLaggingDomains(err.Error()), []string{one}) {
			t.Fatalf("Append returned %v, expected ErrLimited for %s", err, one)
		}
		f.enqueue(envelope.Chat, "healthy", carol)
		_, err = f.tryAppend(buildMessage(envelope.Chat, "other owner", 0, alice), Terms{Owner: "other@" + localDomain})
		require.NoError(f.t, err)
		if _, err := f.queue.Purge(t.Context(), one); err != nil {
			t.Fatal(err)
		}
		f.requireEmpty()
		f.requireCopies("healthy", 1, carol)
	})
}

func TestPurgeAndBlockRefuseWhatIsQueued(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.modify(func() { f.replyCodes[alice] = 452 })
		deferred := f.enqueue(envelope.Chat, "deferred", alice)
		time.Sleep(time.Second)
		f.useRemote(two, func(r *remote) { r.isDead, f.remotes[one].isDead = true, true })
		waiting := f.enqueue(envelope.Update, "waiting", bob, carol)
		if count, err := f.queue.Purge(t.Context(), one); count != 2 || err != nil {
			t.Errorf("Purge returned %d and %v, expected 2 deliveries", count, err)
		}
		require.NoError(f.t, f.queue.SetBlocked(t.Context(), "test", true))
		f.restart()
		f.queue.Probe(two) // The refusal may have ended before the restart, and then nothing else watches that domain.
		f.requireEmpty()
		f.requireProgress(deferred, "down[one.test]exceptions[alice@one.test:554]")
		f.requireProgress(waiting, "down[one.test two.test]exceptions[bob@one.test:554 carol@two.test:550]")
		if outcomes := f.formatOutcomes("deferred", alice); outcomes != "[deferred refused]" || f.queue.IsBlocked(localDomain) {
			t.Errorf("the purged message has the outcomes %s, or the relay has blocked itself", outcomes)
		}
		f.useRemote(two, func(r *remote) { r.isDead = false })
		require.NoError(f.t, f.queue.SetBlocked(t.Context(), "test", false))
		f.enqueue(envelope.Chat, "unblocked", carol)
		f.requireEmpty()
		f.requireCopies("unblocked", 1, carol)
	})
}

func FuzzDecodeRows(f *testing.F) {
	sample := &entry{header: header{createdAt: time.Unix(1e9, 0)}, sections: []section{{domain: []byte(one), count: 1, packed: []byte("\x01a")}}}
	f.Add(sample.encode())
	f.Add((&streamRow{position: position{losses: []loss{{after: 1}}}}).encode())
	f.Add(exceptionRow{results: map[string]envelope.Result{"a": envelope.NewResult(550, "no")}}.encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		_, _ = decodeStreamRow(value)
		_, _ = decodeExceptionRow(value)
		_, _ = decodeReceipt(value)
		_, _ = decodeFormat2Entry(value)
		first, err := decodeEntry(value)
		if err != nil {
			return
		}
		first.sections[0].toMessage().Unpack(one)
		if second, err := decodeEntry(first.encode()); err != nil || !bytes.Equal(first.encode(), second.encode()) {
			t.Fatalf("the entry changed when it was encoded again, with the error %v", err)
		}
	})
}
