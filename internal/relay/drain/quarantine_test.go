package drain_test

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/testutil"
)

func (d *scriptedDrain) quarantineFirstMessage() {
	var message mailbox.Message
	d.View(func(reader store.Reader) (err error) {
		message, _, err = d.Mailboxes.GetMessage(reader, drainedAddress, 1)
		return err
	})
	if err := d.Mailboxes.QuarantineMessage(d.t.Context(), message); err != nil {
		d.t.Fatal(err)
	}
}

func (d *scriptedDrain) releaseQuarantine() {
	ctx, cancel := context.WithTimeout(d.t.Context(), time.Minute)
	defer cancel()
	if err := d.Mailboxes.Run(ctx); err != nil {
		d.t.Fatal(err)
	}
}

// Store format 2 kept no deduplication key.
func TestChatWithoutADeduplicationKeyIsForwardedAfterItsQuarantine(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.Deliver(envelope.Envelope{From: "author@other.test", Recipients: []address.Address{drainedAddress}, Data: encryptedImport})
		d.quarantineFirstMessage()
		d.requestDrain(firstTarget)
		d.requireForwards(nil)
		d.releaseQuarantine()
		if texts := d.settleForwards(nil); len(texts) != 1 || texts[0] == "" {
			d.t.Errorf("the drain has forwarded the deduplication keys %q, expected one", texts)
		}
	})
}

// A sender whom the relay tells that mail is stored does not send it again.
func TestQuarantinedMailCountsAsAbsentUntilItIsReleasedAndForwarded(t *testing.T) {
	chat := envelope.Envelope{From: "author@other.test", Recipients: []address.Address{drainedAddress}, Data: []byte("text"), DeduplicationKey: []byte("text")}
	for _, message := range []envelope.Envelope{chat, newSlices("text", drainedAddress, 1)} {
		runScriptedDrain(t, func(d *scriptedDrain) {
			message.DeliveryIDs = []api.DeliveryID{{1}}
			requireAnswer := func(expected api.DeliveryStatus) {
				d.t.Helper()
				answers, err := d.Mailboxes.FindDeliveries(d.t.Context(), []api.DeliveryQuery{{Address: drainedAddress, IDs: message.DeliveryIDs}})
				if err != nil || answers[0][0].Status != expected {
					d.t.Errorf("the answers are %+v with the error %v, expected %s", answers, err, expected)
				}
			}
			d.Deliver(message)
			d.quarantineFirstMessage()
			d.requestDrain(firstTarget)
			d.requireForwards(nil)
			requireAnswer(api.DeliveryAbsent)
			if !message.IsSliced() { // AccountCounts lacks the unfetched updates.
				d.requireForwardedAll(false)
			}
			d.releaseQuarantine()
			d.requireForwards(nil, "text")
			requireAnswer(api.DeliveryStored)
			d.requireForwardedAll(true)
		})
	}
}

func TestChatThatIsQuarantinedAtTheRetirementStaysUnforwarded(t *testing.T) {
	testutil.SkipIfShort(t)
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.deliverChat("text")
		d.quarantineFirstMessage()
		d.requestDrain(firstTarget)
		time.Sleep(31 * day)
		d.releaseQuarantine()
		d.requireForwards(nil)
		if counts, err := d.drains.GetAccountCounts(d.t.Context()); counts.UnfetchedMessages != 1 {
			d.t.Errorf("GetAccountCounts returned %+v and %v, expected 1 unfetched message", counts, err)
		}
		d.requireForwardedAll(false)
	})
}

// deliverUnreadableUpdate stores the chat "padding", and then an update whose reads fail.
func (d *scriptedDrain) deliverUnreadableUpdate() {
	const paddingBytes = 200 << 10
	d.Deliver(envelope.Envelope{From: "author@other.test", Recipients: []address.Address{drainedAddress}, Data: make([]byte, paddingBytes), DeduplicationKey: []byte("padding")})
	d.Deliver(newSlices(strings.Repeat("unreadable", 1000), drainedAddress, 1))
	d.UnreadableOffset.Store(paddingBytes / 2)
}

// releaseBehindUnreadableUpdate releases the first message while the backlog waits at an update.
func (d *scriptedDrain) releaseBehindUnreadableUpdate() {
	d.deliverUnreadableUpdate()
	d.quarantineFirstMessage()
	d.requestDrain(firstTarget)
	d.requireForwards(nil, "padding")
	d.releaseQuarantine()
}

func TestReleasedChatDelaysNoNewMailBehindAnUnreadableUpdate(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.deliverChat("released")
		d.releaseBehindUnreadableUpdate()
		d.deliverChat("new")
		d.requireForwards(nil, "released", "new")
	})
}

func TestReleasedChatOfStoreFormat2DelaysNoNewMail(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.Deliver(envelope.Envelope{From: "author@other.test", Recipients: []address.Address{drainedAddress}, Data: encryptedImport})
		d.releaseBehindUnreadableUpdate()
		d.deliverChat("new")
		d.requireNewChat()
	})
}

func TestQuarantinedChatKeepsNoUpdateFromItsTarget(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.deliverChat("text")
		update := newSlices("update", drainedAddress, 1)
		update.DeliveryIDs = []api.DeliveryID{{1}}
		d.Deliver(update)
		d.quarantineFirstMessage()
		d.requestDrain(firstTarget)
		d.requireForwards(nil, "update")
		if id := d.forwards[0].id; id != update.DeliveryIDs[0] {
			d.t.Errorf("the forward has the ID %v, so its sender would repeat it", id)
		}
	})
}

func TestFetchedDamageNoticeDoesNotCountAsItsChat(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		ids := []api.DeliveryID{{1}}
		d.Deliver(envelope.Envelope{
			From: "author@other.test", Recipients: []address.Address{drainedAddress}, DeliveryIDs: ids, Data: make([]byte, 200<<10), DeduplicationKey: []byte("text"),
		})
		d.UnreadableOffset.Store(1)
		d.quarantineFirstMessage()
		d.requestDrain(firstTarget)
		d.releaseQuarantine()
		if count, err := d.Store.GetDisk().AbandonDamagedBlobs(); count != 1 {
			d.t.Fatalf("AbandonDamagedBlobs returned %d and %v, expected 1 blob", count, err)
		}
		d.releaseQuarantine()
		d.settleForwards(map[string]int{"text": 554})
		if count := d.GetStatus(drainedAddress).MessageCount; count != 1 {
			d.t.Fatalf("the mailbox has %d messages, expected the damage notice", count)
		}
		var damaged mailbox.Message
		d.View(func(reader store.Reader) (err error) {
			damaged, _, err = d.Mailboxes.GetMessage(reader, drainedAddress, 2)
			return err
		})
		if _, err := d.Mailboxes.OpenMessage(d.t.Context(), damaged); err != nil {
			d.t.Fatal(err)
		}
		d.Acknowledge(drainedAddress, "the-phone", 2)
		answers, err := d.Mailboxes.FindDeliveries(d.t.Context(), []api.DeliveryQuery{{Address: drainedAddress, IDs: ids}})
		if err != nil || answers[0][0].Status != api.DeliveryAbsent {
			d.t.Errorf("FindDeliveries returned %+v and %v, expected absent", answers, err)
		}
	})
}

func TestUnreadableUpdateDelaysNoNewMailToALocalTarget(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.deliverUnreadableUpdate()
		d.requestDrain("target@" + mailboxtest.Domain)
		d.requireForwards(nil, "padding")
		d.deliverChat("new")
		d.requireNewChat()
	})
}

func TestUnreadableUpdateDelaysNoNewMailAfterAFullWindow(t *testing.T) {
	const maxPendingCount = 1024
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.deliverUnreadableUpdate()
		d.requestDrain(firstTarget)
		d.requireForwards(nil, "padding")
		for index := range maxPendingCount + 1 {
			d.deliverChat(strconv.Itoa(index))
		}
		d.settleForwards(nil)
		d.deliverChat("new")
		d.requireNewChat()
	})
}

func TestReleasedUpdateIsForwardedOnlyToTargetsThatLackIt(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.requestDrain(firstTarget)
		d.Deliver(newSlices("update", drainedAddress, 1))
		d.requireForwards(nil, "update")
		d.quarantineFirstMessage()
		d.releaseQuarantine()
		d.requireForwards(nil)
	})
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.requestDrain(firstTarget)
		d.Deliver(newSlices("update", drainedAddress, 1))
		d.requireForwards(nil, "update")
		d.quarantineFirstMessage()
		d.requestDrain(firstTarget, secondTarget)
		d.releaseQuarantine()
		if d.requireForwards(nil, "update"); d.forwards[1].target != secondTarget {
			d.t.Errorf("the update went to %s, expected the added target", d.forwards[1].target)
		}
	})
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.requestDrain(firstTarget)
		d.Deliver(newSlices("update", drainedAddress, 1))
		d.quarantineFirstMessage()
		d.requireForwards(map[string]int{"update": 550}, "update")
		d.requestDrain(firstTarget)
		d.releaseQuarantine()
		d.requireForwards(nil, "update")
	})
}

func (d *scriptedDrain) requireNewChat() {
	d.t.Helper()
	if texts := d.settleForwards(nil); !slices.Contains(texts, "new") {
		d.t.Errorf("the drain has forwarded %q, so the new chat waits behind an unreadable update", texts)
	}
}

func TestSkippedUpdateIsForwardedOnceItIsReadable(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.deliverUnreadableUpdate()
		d.requestDrain(firstTarget)
		d.requireForwards(nil, "padding")
		d.UnreadableOffset.Store(0)
		d.releaseQuarantine()
		d.requireForwards(nil, strings.Repeat("unreadable", 1000))
	})
}
