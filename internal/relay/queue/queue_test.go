package queue

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

func TestEachRecipientHasItsOwnResult(t *testing.T) {
	for _, domain := range []address.Address{"remote.test", localDomain} {
		t.Run(domain.String(), func(t *testing.T) {
			f := newFixture(t)
			accepting, unknown, full := "accepting@"+domain, "unknown@"+domain, "full@"+domain
			f.modify(func() { f.replyCodes[unknown], f.replyCodes[full] = 550, 452 })
			f.enqueue(envelope.Chat, "text", accepting, unknown, full, accepting)
			f.waitUntil("the full mailbox is tried twice", time.Second, func() bool { return f.countOutcomes("text", full, isDeferred) >= 2 })
			if pending := f.queue.Stats().PendingDeliveries; pending != 1 {
				t.Errorf("PendingDeliveries = %d, expected 1", pending)
			}
			f.modify(func() { clear(f.replyCodes) })
			f.waitUntilEmpty(time.Second)
			for recipient, expectedCount := range map[address.Address]int{accepting: 1, unknown: 0, full: 1} {
				if received := f.getReceived(recipient); len(received) != expectedCount {
					t.Errorf("%s received %q, expected %d messages", recipient, received, expectedCount)
				}
				if count := f.countOutcomes("text", recipient, isFinal); count != 1 {
					t.Errorf("%s has %d final outcomes, expected 1", recipient, count)
				}
			}
		})
	}
}

func TestAbortedTransactionQueuesNothing(t *testing.T) {
	f := newFixture(t)
	errAbort := errors.New("abort")
	err := f.store.Update(t.Context(), func(tx *store.Tx) error {
		message := envelope.Envelope{Recipients: []address.Address{"a@remote.test"}, Data: []byte("aborted")}
		return errors.Join(f.queue.Enqueue(tx, message, Origin{}), errAbort)
	})
	if !errors.Is(err, errAbort) {
		t.Fatalf("Update returned %v, expected %v", err, errAbort)
	}
	f.enqueue(envelope.Chat, "committed", "a@remote.test")
	f.waitUntilEmpty(0)
	if received := f.getReceived("a@remote.test"); !slices.Equal(received, []string{"committed"}) {
		t.Errorf("received %q, expected only the committed message", received)
	}
}

func TestBlockedUpdatesAndDestinationsDelayNoChat(t *testing.T) {
	f := newFixture(t)
	var loadedCount atomic.Int64
	f.beforeDeliver = func(ctx context.Context, domain string, messages []Message) error {
		if domain == "silent.test" || messages[0].Class == envelope.Update {
			loadedCount.Add(int64(len(messages)))
			<-ctx.Done()
		}
		return ctx.Err()
	}
	for index := range 300 {
		f.enqueue(envelope.Update, fmt.Sprint("update", index), "a@busy.test", "a@silent.test")
		f.enqueue(envelope.Chat, fmt.Sprint("chat", index), "a@busy.test", "a@silent.test")
	}
	f.waitUntil("all chat has arrived", 0, func() bool { return len(f.getReceived("a@busy.test")) == 300 })
	if limit := int64(2*maxUpdateMessages + maxChatBatches*maxChatMessages); loadedCount.Load() > limit {
		t.Errorf("%d blocked entries are in memory, expected at most %d", loadedCount.Load(), limit)
	}
}

func TestBacklogIsSentInLargeBatches(t *testing.T) {
	const updateCount = maxUpdateMessages + MaxBatchMessages
	f := newFixture(t)
	var largestBatch atomic.Int64
	f.beforeDeliver = func(_ context.Context, _ string, messages []Message) error {
		f.modify(func() { largestBatch.Store(max(largestBatch.Load(), int64(len(messages)))) })
		return nil
	}
	err := f.store.Update(t.Context(), func(tx *store.Tx) (err error) {
		for index := range 2 * updateCount {
			message := envelope.Envelope{Class: envelope.Update, Recipients: []address.Address{"a@remote.test"}, Data: fmt.Append(nil, index)}
			err = errors.Join(err, f.queue.Enqueue(tx, message, Origin{}))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	f.waitUntilEmpty(0)
	if receivedCount := len(f.getReceived("a@remote.test")); receivedCount != 2*updateCount || largestBatch.Load() != MaxBatchMessages {
		t.Errorf("received %d updates in batches of up to %d, expected %d and %d", receivedCount, largestBatch.Load(), 2*updateCount, MaxBatchMessages)
	}
	f.waitUntil("the large batches are released", 0, func() bool { return len(f.queue.largeBatches) == 0 })
}

// restartWithBacklog queues updates for one recipient, whose data is their index.
func (f *fixture) restartWithBacklog(updateCount int) {
	f.stop()
	err := f.store.Update(context.Background(), func(tx *store.Tx) (err error) {
		for index := range updateCount {
			message := envelope.Envelope{
				Class: envelope.Update, Recipients: []address.Address{"a@remote.test"}, KeyPackets: [][]byte{{1}}, Data: fmt.Append(nil, index),
			}
			err = errors.Join(err, f.queue.Enqueue(tx, message, Origin{}))
		}
		return err
	})
	if err != nil {
		f.t.Fatalf("enqueue: %v", err)
	}
	f.restart()
}

// Without HasBacklog, the receiver forgets all but its latest batches. It would then
// store again what an overtaken batch repeats.
func TestBatchThatCanOvertakeAnotherHasBacklog(t *testing.T) {
	const updateCount = 2*MaxBatchMessages + 1
	f := newFixture(t)
	lastStarted := make(chan struct{})
	f.beforeDeliver = func(ctx context.Context, _ string, messages []Message) error {
		if data, _ := messages[len(messages)-1].LoadData(ctx); string(data) == fmt.Sprint(updateCount-1) {
			close(lastStarted)
		} else if first, _ := messages[0].LoadData(ctx); string(first) != "0" {
			<-lastStarted
		}
		return nil
	}
	f.restartWithBacklog(updateCount)
	f.waitUntilEmpty(time.Second)
	f.modify(func() {
		if len(f.batches) < 3 || slices.ContainsFunc(f.batches, func(sent Batch) bool { return !sent.HasBacklog || sent.ReadAt.IsZero() }) {
			t.Errorf("expected at least 3 batches, each with HasBacklog and ReadAt; %d were sent", len(f.batches))
		}
	})
}

func TestStalledBatchHoldsBackTheBatchesBeyondItsWindow(t *testing.T) {
	const updateCount = (MaxUpdateBatches + 3) * MaxBatchMessages
	f := newFixture(t)
	var isStalled atomic.Bool
	resume := make(chan struct{})
	f.beforeDeliver = func(ctx context.Context, _ string, messages []Message) error {
		if data, _ := messages[0].LoadData(ctx); string(data) == fmt.Sprint(MaxBatchMessages) && isStalled.CompareAndSwap(false, true) {
			<-resume
			return errConnectionRefused
		}
		return nil
	}
	f.restartWithBacklog(updateCount)
	const expectedCount = MaxUpdateBatches * MaxBatchMessages // The first batch is before the window.
	f.waitUntil("the rest of the window is recorded", 0, func() bool { return f.queue.Stats().PendingDeliveries <= updateCount-expectedCount })
	f.enqueue(envelope.Chat, "chat", "b@remote.test")
	f.waitUntil("chat has arrived", 0, func() bool { return len(f.getReceived("b@remote.test")) == 1 })
	if receivedCount := len(f.getReceived("a@remote.test")); receivedCount != expectedCount {
		t.Errorf("received %d updates while one batch is stalled, expected %d", receivedCount, expectedCount)
	}
	close(resume)
	f.waitUntilEmpty(time.Second)
	if received := f.getReceived("a@remote.test"); len(received) != updateCount || len(slices.Compact(slices.Sorted(slices.Values(received)))) != updateCount {
		t.Errorf("received %d updates, expected %d different ones", len(received), updateCount)
	}
}

func TestDeferredMailIsReportedDelayedOnceAndThenExpires(t *testing.T) {
	const recipient = "a@remote.test"
	causes := map[string]func(*fixture){
		"dead destination": func(f *fixture) { f.deadDomains["remote.test"] = true },
		"full mailbox":     func(f *fixture) { f.replyCodes[recipient] = 452 },
	}
	for name, applyCause := range causes {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.modify(func() { applyCause(f) })
			const messageCount = maxPageEntries + 10
			for index := range messageCount {
				f.enqueue(envelope.Class(index%2), fmt.Sprint(index), recipient)
			}
			countMessages := func(matches func(Outcome) bool) (total int) {
				for index := range messageCount {
					total += min(1, f.countOutcomes(fmt.Sprint(index), recipient, matches))
				}
				return total
			}
			start := f.clock.Now()
			f.waitUntil("all are deferred", 100*time.Millisecond, func() bool { return countMessages(isDeferred) == messageCount })
			if count := countMessages(isDelayed); count > 0 && f.clock.Now().Sub(start) < DelayThreshold-time.Minute {
				t.Fatalf("%d messages are reported delayed before DelayThreshold", count)
			}
			f.waitUntil("all are delayed", 10*time.Second, func() bool { return countMessages(isDelayed) == messageCount })
			f.restart()
			if pending := f.queue.Stats().PendingDeliveries; pending != messageCount {
				t.Fatalf("PendingDeliveries = %d after a restart, expected %d", pending, messageCount)
			}
			f.waitUntilEmpty(Lifetime / 50)
			for index := range messageCount {
				text := fmt.Sprint(index)
				if delayed, refused := f.countOutcomes(text, recipient, isDelayed), f.countOutcomes(text, recipient, isRefused); delayed != 1 || refused != 1 {
					t.Fatalf("message %s was delayed %d times and refused %d times, expected once each", text, delayed, refused)
				}
			}
		})
	}
}

func TestDeferredCountExcludesDeliveredRecipients(t *testing.T) {
	const first, second = "a@remote.test", "b@remote.test"
	f := newFixture(t)
	f.modify(func() { f.replyCodes[first], f.replyCodes[second] = 450, 450 })
	f.enqueue(envelope.Update, "text", first, second)
	waitForCount := func(expected int) {
		f.waitUntil(fmt.Sprint(expected, " recipients are pending and deferred"), time.Second, func() bool {
			destinations := f.queue.Stats().Destinations
			return len(destinations) == 1 && destinations[0].PendingDeliveries == expected && destinations[0].DeferredDeliveries == expected
		})
	}
	waitForCount(2)
	f.modify(func() { delete(f.replyCodes, first) })
	waitForCount(1)
}

func TestOldMailIsNotRefusedWithoutANewAttempt(t *testing.T) {
	f := newFixture(t)
	f.modify(func() { f.deadDomains["remote.test"] = true })
	f.enqueue(envelope.Update, "text", "a@remote.test")
	f.waitUntil("the failure is visible", 0, func() bool {
		return f.queue.Stats().Destinations[0].LastError == errConnectionRefused.Error()
	})
	f.modify(func() { clear(f.deadDomains) })
	f.clock.Jump(2 * Lifetime)
	f.waitUntilEmpty(time.Second)
	if received := f.getReceived("a@remote.test"); len(received) != 1 {
		t.Errorf("received %q, expected one message", received)
	}
}

func TestDataIsDeletedWithItsLastRecipient(t *testing.T) {
	f := newFixture(t)
	var dataID atomic.Uint64
	f.beforeDeliver = func(_ context.Context, _ string, messages []Message) error {
		dataID.Store(uint64(messages[0].DataID))
		for _, message := range messages {
			if len(message.Recipients) > maxEntryRecipients {
				t.Errorf("message has %d recipients, expected at most %d", len(message.Recipients), maxEntryRecipients)
			}
		}
		return nil
	}
	recipients := []address.Address{"a@other.test"}
	for index := range 2*maxEntryRecipients + 1 {
		recipients = append(recipients, address.Address(fmt.Sprintf("user%d@remote.test", index)))
	}
	f.enqueue(envelope.Update, "text", recipients...)
	f.waitUntilEmpty(0)
	if len(f.received) != len(recipients) {
		t.Errorf("%d recipients have the message, expected %d", len(f.received), len(recipients))
	}
	err := f.store.View(t.Context(), func(reader store.Reader) error {
		_, err := reader.GetBlob(store.BlobID(dataID.Load()))
		return err
	})
	if err == nil {
		t.Error("the blob outlives its last recipient")
	}
}

func TestUpdatesOfOneSlotShareABatch(t *testing.T) {
	f := newFixture(t)
	f.batchDelay = time.Hour
	f.restart()
	var callCount atomic.Int64
	f.beforeDeliver = func(context.Context, string, []Message) error {
		callCount.Add(1)
		return nil
	}
	f.enqueue(envelope.Update, "first", "a@one.test")
	f.waitUntilEmpty(0)
	f.clock.Jump(f.batchDelay / 2)
	for index := range 10 {
		f.enqueue(envelope.Update, fmt.Sprint(index), "a@one.test")
	}
	f.enqueue(envelope.Chat, "chat", "b@one.test")
	f.waitUntil("chat has arrived", 0, func() bool { return len(f.getReceived("b@one.test")) == 1 })
	f.waitUntilEmpty(f.batchDelay)
	if callCount.Load() != 3 || len(f.getReceived("a@one.test")) != 11 {
		t.Errorf("%d calls delivered %q, expected 3 calls and 11 updates", callCount.Load(), f.getReceived("a@one.test"))
	}
}

// The model is a set: whatever fails in between, each recipient of each message
// ends with one copy and one final outcome.
func TestFaultsLoseAndRepeatNothing(t *testing.T) {
	domains := rapid.SampledFrom([]string{localDomain, "one.test", "two.test"})
	recipients := rapid.Custom(func(t *rapid.T) address.Address {
		return address.Address(rapid.SampledFrom([]string{"a@", "b@"}).Draw(t, "local") + domains.Draw(t, "domain"))
	})
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		expected := map[address.Address][]string{}
		messageCount := 0
		t.Repeat(map[string]func(*rapid.T){
			"enqueue": func(t *rapid.T) {
				messageCount++
				text := fmt.Sprintf("%04d", messageCount)
				chosen := rapid.SliceOfNDistinct(recipients, 1, 4, rapid.ID).Draw(t, "recipients")
				f.enqueue(envelope.Class(messageCount%2), text, chosen...)
				for _, recipient := range chosen {
					expected[recipient] = append(expected[recipient], text)
				}
			},
			"toggle domain": func(t *rapid.T) {
				domain := domains.Draw(t, "domain")
				f.modify(func() { f.deadDomains[domain] = !f.deadDomains[domain] })
			},
			"toggle mailbox": func(t *rapid.T) {
				recipient := recipients.Draw(t, "recipient")
				f.modify(func() { f.replyCodes[recipient] = 452 - f.replyCodes[recipient] })
			},
			"jump":    func(t *rapid.T) { f.clock.Jump(time.Duration(rapid.IntRange(1, 600).Draw(t, "seconds")) * time.Second) },
			"restart": func(*rapid.T) { f.restart() },
		})
		f.modify(func() { clear(f.deadDomains); clear(f.replyCodes) })
		f.waitUntilEmpty(time.Minute)
		for recipient, texts := range expected {
			if received := slices.Sorted(slices.Values(f.getReceived(recipient))); !slices.Equal(received, texts) {
				t.Fatalf("%s received %q, expected %q", recipient, received, texts)
			}
			for _, text := range texts {
				for index, outcome := range f.outcomes[text+" "+recipient.String()] {
					if outcome.WasDeferred != (index > 0) {
						t.Fatalf("outcome %d of message %s for %s has WasDeferred = %t", index, text, recipient, outcome.WasDeferred)
					}
				}
				if count := f.countOutcomes(text, recipient, isFinal); count != 1 {
					t.Fatalf("message %s has %d final outcomes for %s, expected 1", text, count, recipient)
				}
			}
		}
	})
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add((&entry{domain: "remote.test", createdAt: time.Unix(1e9, 0), Envelope: envelope.Envelope{Recipients: []address.Address{"a@remote.test"}}}).encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		first, err := decodeEntry(nil, value)
		if err != nil {
			return
		}
		second, err := decodeEntry(nil, first.encode())
		if err != nil {
			t.Fatalf("decode the re-encoded entry: %v", err)
		}
		if !reflect.DeepEqual(first.origin, second.origin) || len(first.Recipients) != len(second.Recipients) {
			t.Fatalf("entry changed from %+v to %+v", first, second)
		}
	})
}

// A leader can be paused between a commit and its callbacks, while its successor
// delivers the entry. Only a ReadAt from before the commit marks the repeat as late.
func TestBufferedUpdateIsDatedBeforeItsCommit(t *testing.T) {
	f := newFixture(t)
	var committedAt time.Time
	err := f.store.Update(t.Context(), func(tx *store.Tx) error {
		tx.OnCommit(func() {
			committedAt = f.clock.Now()
			f.clock.Jump(time.Minute)
		})
		return f.queue.Enqueue(tx, envelope.Envelope{
			Class: envelope.Update, Recipients: []address.Address{"a@remote.test"}, KeyPackets: [][]byte{{1}}, Data: []byte("payload"),
		}, Origin{})
	})
	if err != nil {
		t.Fatal(err)
	}
	f.waitUntilEmpty(time.Second)
	f.modify(func() {
		if readAt := f.batches[0].ReadAt; readAt.IsZero() || readAt.After(committedAt) {
			t.Errorf("ReadAt is %v, expected a time before the commit at %v", readAt, committedAt)
		}
	})
}
