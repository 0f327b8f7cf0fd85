package drain_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
)

// localQueue delivers everything to the same relay, and counts the recipients.
type localQueue struct {
	mailboxes      *mailbox.Service
	handler        queue.ResultHandler
	recipientCount int
	// keys has the DeduplicationKey of the last forward to each address.
	keys map[address.Address]string
}

func (q *localQueue) HandleResults(kind queue.Kind, handler queue.ResultHandler) {
	if kind == queue.KindDrain {
		q.handler = handler
	}
}

func (q *localQueue) HasLost(string, uint64, uint64) bool                     { return false }
func (q *localQueue) CancelForwards(*store.Tx, address.Address, string) error { return nil }

func (q *localQueue) SetBanned(*store.Tx, address.Address, bool) {}
func (q *localQueue) GetDestination(string) queue.Destination {
	return queue.Destination{IsConnected: true}
}

func (q *localQueue) Append(tx *store.Tx, message envelope.Envelope, terms queue.Terms) (queue.Ticket, error) {
	q.recipientCount += len(message.Recipients)
	for _, recipient := range message.Recipients {
		q.keys[recipient] = string(message.DeduplicationKey)
	}
	results, err := q.mailboxes.Deliver(tx, message)
	for index := 0; err == nil && terms.Origin.Kind == queue.KindDrain && index < len(results); index++ {
		err = q.handler(tx, terms.Origin.Reference, []queue.Outcome{{Recipient: message.Recipients[index], Result: results[index]}})
	}
	return queue.Ticket{}, err
}

// runLocalDrains calls use in virtual time, with accountCount accounts.
func runLocalDrains(t *testing.T, accountCount int, use func(*mailboxtest.Fixture, *localQueue, []address.Address, func(int, ...address.Address))) {
	synctest.Test(t, func(t *testing.T) {
		var owners []address.Address
		for index := range accountCount {
			owners = append(owners, address.Address(fmt.Sprintf("user%d@%s", index, mailboxtest.Domain)))
		}
		f := mailboxtest.New(t, mailbox.Limits{}, owners...)
		local := &localQueue{mailboxes: f.Mailboxes, keys: map[address.Address]string{}}
		drains := drain.New(drain.Options{
			GetClosingDate: shutdown.GetClosingDate,
			Store:          f.Store, Accounts: f.Accounts, Mailboxes: f.Mailboxes, Queue: local, Clock: f.Clock, Logger: slog.New(slog.DiscardHandler), Duration: day,
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go drains.Run(ctx) //nolint:errcheck // It returns nil.
		use(f, local, owners, func(index int, forwardTo ...address.Address) {
			if _, err := drains.Start(ctx, owners[index], api.DrainRequest{ForwardTo: forwardTo}); err != nil {
				t.Error(err)
			}
		})
	})
}

func newSlices(payload string, owner address.Address, count int) envelope.Envelope {
	update := envelope.Envelope{
		From: "keyupdate@other.test", SourceDomain: "other.test", Class: envelope.Update, Data: []byte(payload), Recipients: slices.Repeat([]address.Address{owner}, count),
	}
	for index := range count {
		update.KeyPackets = append(update.KeyPackets, fmt.Append(nil, "key packet ", index))
	}
	return update
}

func TestTreeWithLoopStoresFewSlicesOfAnUpdateThatRepeatsItsRoot(t *testing.T) {
	runLocalDrains(t, 31, func(f *mailboxtest.Fixture, _ *localQueue, owners []address.Address, startDrain func(int, ...address.Address)) {
		for index := range 6 {
			startDrain(index, owners[5*index+1:][:5]...)
		}
		startDrain(30, owners[0], owners[1], owners[29])
		f.Deliver(newSlices("payload", owners[0], 50_000))
		time.Sleep(time.Hour)
		for _, owner := range owners {
			if count := f.GetStatus(owner).MessageCount; count != api.MaxKeyPacketsPerAddress {
				t.Errorf("%s has %d slices, expected %d", owner, count, api.MaxKeyPacketsPerAddress)
			}
		}
	})
}

// After each move the user's device points all earlier drains at the new address.
func TestForwardsGrowInProportionToTheMoves(t *testing.T) {
	const moveCount, messageCount = 40, 20
	runLocalDrains(t, moveCount+1, func(f *mailboxtest.Fixture, local *localQueue, owners []address.Address, startDrain func(int, ...address.Address)) {
		for index := range messageCount {
			f.Deliver(newSlices(fmt.Sprint("payload ", index), owners[0], 1))
		}
		for move := range moveCount {
			for index := range move + 1 {
				startDrain(index, owners[move+1])
			}
			time.Sleep(10 * time.Second)
		}
		time.Sleep(time.Hour)
		synctest.Wait()
		if count := f.GetStatus(owners[moveCount]).MessageCount; count != messageCount || local.recipientCount > 5*moveCount*messageCount {
			t.Errorf("the last mailbox has %d slices after %d forwards, expected %d after at most 5 per slice and move", count, local.recipientCount, messageCount)
		}
	})
}

func TestOnlyADrainWithSeveralTargetsGivesItsSlicesAKey(t *testing.T) {
	runLocalDrains(t, 4, func(f *mailboxtest.Fixture, local *localQueue, owners []address.Address, startDrain func(int, ...address.Address)) {
		startDrain(0, "only@far.test")
		startDrain(1, "first@far.test", "second@far.test")
		synctest.Wait()
		update := newSlices("payload", owners[0], 2)
		update.Recipients[1] = owners[1]
		f.Deliver(update)
		expected := map[address.Address]string{"only@far.test": "", "first@far.test": envelope.FirstForwardKey, "second@far.test": envelope.FirstForwardKey}
		if !maps.Equal(local.keys, expected) {
			t.Errorf("the forwards have the keys %q, expected %q", local.keys, expected)
		}
		// One target drains into the other, so its copy can come before or after the direct one.
		for index, keys := range [][]string{{envelope.FirstForwardKey, "digest"}, {"digest", envelope.FirstForwardKey}} {
			for _, key := range keys {
				forward := newSlices("payload", owners[2+index], 1)
				forward.IsForwarded, forward.DeduplicationKey = true, []byte(key)
				f.Deliver(forward)
			}
			if count := f.GetStatus(owners[2+index]).MessageCount; count != 1 {
				t.Errorf("the keys %q leave %d slices, expected 1", keys, count)
			}
		}
	})
}
