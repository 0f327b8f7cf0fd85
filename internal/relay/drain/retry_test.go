package drain_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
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
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/testutil"
)

const (
	drainedAddress            address.Address = "mover@" + mailboxtest.Domain
	firstTarget, secondTarget address.Address = "mover@first.test", "mover@second.test"
)

type queuedForward struct {
	target    address.Address
	text      string
	id        api.DeliveryID
	origin    queue.Origin
	sequence  uint64
	isSettled bool
	// fetchedAt is when the app has fetched it from target, or zero.
	fetchedAt time.Time
}

// scriptedDrain is the drain of a closing relay. It is also its queue, whose results the test supplies.
type scriptedDrain struct {
	*mailboxtest.Fixture
	t        *testing.T
	drains   *drain.Service
	handlers map[queue.Kind]queue.ResultHandler

	mutex         sync.Mutex
	forwards      []*queuedForward
	limitedTarget address.Address
	laggingDomain string
	deadDomain    string
	stockDomain   string
	probeCauses   map[address.Address]api.DeliveryCause
	closesAt      time.Time
	lostSequence  uint64
}

func runScriptedDrain(t *testing.T, test func(*scriptedDrain)) {
	synctest.Test(t, func(t *testing.T) {
		d := &scriptedDrain{Fixture: mailboxtest.New(t, mailbox.Limits{}, drainedAddress), t: t, handlers: map[queue.Kind]queue.ResultHandler{}}
		d.drains = drain.New(drain.Options{
			Store: d.Store, Accounts: d.Accounts, Mailboxes: d.Mailboxes, Queue: d, Clock: d.Clock, Logger: slog.New(slog.DiscardHandler), Duration: 30 * day,
			GetClosingDate: func(store.Reader) (time.Time, error) { return time.Now(), nil },
			QueryMailbox:   d.answerQuery,
			GetClosingExpiry: func(store.Reader) (closesAt time.Time, _ error) {
				d.runLocked(func() { closesAt = d.closesAt })
				return closesAt, nil
			},
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go d.drains.Run(ctx) //nolint:errcheck // It returns nil.
		test(d)
	})
}

func (d *scriptedDrain) runLocked(function func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	function()
}

func (d *scriptedDrain) HandleResults(kind queue.Kind, handler queue.ResultHandler) {
	d.handlers[kind] = handler
}

func (d *scriptedDrain) GetDestination(domain string) (state queue.Destination) {
	d.runLocked(func() {
		if state = (queue.Destination{IsConnected: true, HasBacklog: domain == d.laggingDomain}); domain == d.deadDomain {
			state = queue.Destination{DownSince: time.Now().Add(-time.Minute), DownFor: time.Minute}
		}
	})
	return state
}

func (d *scriptedDrain) CancelForwards(*store.Tx, address.Address, string) error { return nil }

func (d *scriptedDrain) SetBanned(*store.Tx, address.Address, bool) {}

func (d *scriptedDrain) HasLost(_ string, first, last uint64) (hasLost bool) {
	d.runLocked(func() { hasLost = first <= d.lostSequence && d.lostSequence <= last })
	return hasLost
}

func (d *scriptedDrain) Append(_ *store.Tx, message envelope.Envelope, terms queue.Terms) (queue.Ticket, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if slices.Contains(message.Recipients, d.limitedTarget) {
		return queue.Ticket{}, queue.ErrLimited
	}
	text := string(message.DeduplicationKey)
	if message.IsSliced() {
		text = string(message.Data)
	}
	for index, target := range message.Recipients {
		d.forwards = append(d.forwards, &queuedForward{target: target, text: text, id: message.GetDeliveryID(index), origin: terms.Origin, sequence: uint64(len(d.forwards) + 1)})
	}
	return queue.Ticket{}, nil
}

func (d *scriptedDrain) requestDrain(targets ...address.Address) {
	d.t.Helper()
	if _, err := d.drains.Start(d.t.Context(), drainedAddress, api.DrainRequest{ForwardTo: targets}); err != nil {
		d.t.Fatal(err)
	}
}

func (d *scriptedDrain) deliverChat(texts ...string) {
	for _, text := range texts {
		d.Deliver(envelope.Envelope{
			From: "author@other.test", SourceDomain: "other.test", Recipients: []address.Address{drainedAddress}, Data: []byte(text), DeduplicationKey: []byte(text),
		})
	}
}

// settleForwards gives each queued forward the reply in codes, or else 250, and returns their texts.
func (d *scriptedDrain) settleForwards(codes map[string]int) (texts []string) {
	time.Sleep(time.Minute)
	synctest.Wait()
	var forwards []*queuedForward
	d.runLocked(func() { forwards = d.forwards })
	for _, forward := range forwards {
		if forward.isSettled {
			continue
		}
		if forward.isSettled, texts = true, append(texts, forward.text); forward.origin.Kind != queue.KindNone {
			outcome := queue.Outcome{Recipient: forward.target, Result: envelope.NewResult(max(codes[forward.text], 250), "scripted"), Sequence: forward.sequence}
			d.Update(func(tx *store.Tx) error {
				return d.handlers[forward.origin.Kind](tx, forward.origin.Reference, []queue.Outcome{outcome})
			})
		}
	}
	return texts
}

func (d *scriptedDrain) requireForwards(codes map[string]int, expected ...string) {
	d.t.Helper()
	if texts := d.settleForwards(codes); !slices.Equal(texts, expected) {
		d.t.Fatalf("the drain has forwarded %q, expected %q", texts, expected)
	}
}

// requireForwardedAll checks whether the operator is told that the targets have confirmed all mail.
func (d *scriptedDrain) requireForwardedAll(expected bool) {
	d.t.Helper()
	synctest.Wait()
	counts, err := d.drains.GetAccountCounts(d.t.Context())
	if err != nil || (counts.UnforwardedMessages+counts.FailingForwards+counts.UnfetchedMessages == 0) != expected {
		d.t.Fatalf("the counts are %+v with the error %v, expected all mail to be forwarded: %t", counts, err, expected)
	}
}

func TestAllIsForwardedOnlyOnceEveryTargetHasConfirmedAllChat(t *testing.T) {
	testutil.SkipIfShort(t)
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.requestDrain(firstTarget)
		d.requireForwardedAll(true)
		d.deliverChat("text")
		d.requireForwardedAll(false)
		d.requireForwards(map[string]int{"text": 550}, "text")
		d.requireForwardedAll(false)
		d.requestDrain(firstTarget)
		d.requireForwards(nil, "text")
		d.requireForwardedAll(true)

		d.deliverChat("unconfirmed at the retirement")
		time.Sleep(31 * day)
		d.requireForwardedAll(false)
	})
}

func TestRepeatedRequestsSendOnlyRefusedMailAndBackOff(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		refusal := map[string]int{"large": 552}
		d.requestDrain(firstTarget)
		d.deliverChat("first", "large", "last")
		d.Deliver(newSlices("slice", drainedAddress, 1))
		d.requireForwards(refusal, "first", "large", "last", "slice")
		var repeats []string
		for range 60 {
			d.requestDrain(firstTarget)
			repeats = append(repeats, d.settleForwards(refusal)...)
		}
		if expected := slices.Repeat([]string{"large"}, 4); !slices.Equal(repeats, expected) {
			d.t.Errorf("a request per minute for an hour has sent %q, expected %q", repeats, expected)
		}
		d.Acknowledge(drainedAddress, "device", 4)
		time.Sleep(time.Hour)
		d.requireForwards(nil)
		d.requireForwardedAll(true)
	})
}

func TestRetryIncludesSlicesOnlyIfOneWasRefused(t *testing.T) {
	for _, refused := range [][]string{{"text"}, {"slice"}, {"slice", "text"}} {
		runScriptedDrain(t, func(d *scriptedDrain) {
			codes := map[string]int{}
			for _, text := range refused {
				codes[text] = 550
			}
			d.requestDrain(firstTarget)
			d.Deliver(newSlices("slice", drainedAddress, 1))
			d.deliverChat("text")
			d.requireForwards(codes, "slice", "text")
			d.requireForwardedAll(false)
			d.requestDrain(firstTarget)
			d.requireForwards(codes, refused...)
			d.requestDrain(firstTarget)
			d.requireForwards(nil)
			time.Sleep(5 * time.Minute)
			d.requireForwards(nil, refused...)
			d.requireForwardedAll(true)
		})
	}
}

func TestUnfetchedChatThatATargetHasLostIsForwardedAgainOnce(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.requestDrain(firstTarget)
		d.deliverChat("fetched", "unfetched")
		d.Acknowledge(drainedAddress, "device", 1)
		d.requireForwards(nil, "fetched", "unfetched")
		for _, step := range []struct {
			lostSequence uint64
			expected     []string
		}{{100, nil}, {2, []string{"unfetched"}}, {2, nil}} {
			d.runLocked(func() { d.lostSequence = step.lostSequence })
			d.drains.NoteLoss()
			d.requireForwards(nil, step.expected...)
		}
		d.requireForwardedAll(true)
	})
}

func TestTargetThatTheQueueLimitsDelaysNoOther(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.runLocked(func() { d.limitedTarget = firstTarget })
		d.requestDrain(firstTarget, secondTarget)
		var texts []string
		for index := range 200 {
			texts = append(texts, fmt.Sprint("text ", index))
		}
		d.deliverChat(texts...)
		d.requireForwards(nil, texts...)
		d.runLocked(func() { d.limitedTarget = "" })
		d.requireForwards(nil, texts...)
	})
}

// The row and the reference are encoded as release dcdf494 did.
func TestDrainOfRowVersion3Continues(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.deliverChat("text")
		row := store.NewEncoder(3).PutUint(0).PutTime(time.Now().Add(day)).PutBool(false).PutBool(false).
			PutUint(1).PutString(firstTarget.String()).PutUint(0).PutUint(0).
			PutTime(time.Now()).PutUint(1).PutTime(time.Time{}).PutUint(1).PutBool(false).PutUint(0).
			PutUint(1).PutBool(false).PutUint(1).PutInt(4).PutUint(0).PutBool(false).PutString("")
		reference := store.NewEncoder(1).PutString(drainedAddress.String()).PutUint(1).PutInt(4)
		d.Update(func(tx *store.Tx) error {
			tx.Set(store.NewKey(store.TableDrain).AppendString(drainedAddress.Local()), row.Bytes())
			return nil
		})
		d.requireForwardedAll(false)
		d.Update(func(tx *store.Tx) error {
			return d.handlers[queue.KindDrain](tx, reference.Bytes(), []queue.Outcome{{Recipient: firstTarget, Result: envelope.NewResult(550, "scripted")}})
		})
		d.requestDrain(firstTarget)
		d.requireForwards(nil, "text")
	})
}
