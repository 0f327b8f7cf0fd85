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
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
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

func (d *scriptedDrain) requireException(entry address.Address, expected bool) {
	d.t.Helper()
	time.Sleep(time.Hour) // An exception lasts until the next full hour.
	if api.HasException(d.drains.GetClaim(d.t.Context()).Exceptions, entry) != expected {
		d.t.Errorf("the claim's exception for %q is %t, expected %t", entry, !expected, expected)
	}
}

func TestQuarantinedMailDoesNotCountAsForwarded(t *testing.T) {
	for _, entry := range []address.Address{drainedAddress, api.FormatUpdateException(drainedAddress)} {
		runScriptedDrain(t, func(d *scriptedDrain) {
			if entry == drainedAddress {
				d.deliverChat("text")
			} else {
				d.Deliver(newSlices("text", drainedAddress, 1))
			}
			d.quarantineFirstMessage()
			d.requireForwardedAll(true) // No drain needs the message yet.
			d.requestDrain(firstTarget)
			d.requireForwards(nil)
			d.requireException(entry, true)
			d.requireForwardedAll(false)
			d.releaseQuarantine()
			d.requireForwards(nil, "text")
			d.requireException(entry, false)
			d.requireForwardedAll(true)
		})
	}
}

func TestChatThatIsQuarantinedAtTheRetirementStaysUnforwarded(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.deliverChat("text")
		d.quarantineFirstMessage()
		d.requestDrain(firstTarget)
		time.Sleep(31 * day)
		d.releaseQuarantine()
		d.requireForwards(nil)
		d.requireException(drainedAddress, true)
		if census, err := d.drains.GetCensus(d.t.Context()); census.UnfetchedMessages != 1 {
			d.t.Errorf("GetCensus returned %+v and %v, expected 1 unfetched message", census, err)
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

func TestKnownIssueReleasedChatOfStoreFormat2DelaysNewMail(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.Deliver(envelope.Envelope{From: "author@other.test", Recipients: []address.Address{drainedAddress}, Data: encryptedImport})
		d.releaseBehindUnreadableUpdate()
		d.deliverChat("new")
		knownissue.ExpectFailure(d.t, slices.Contains(d.settleForwards(nil), "new"), "new chat waits behind an unreadable update")
	})
}

// Contacts repeat their updates unless the closed relay had reported HasForwardedAll.
func TestKnownIssueQuarantinedChatCausesRepeatsOfUpdates(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.deliverChat("text")
		d.Deliver(newSlices("update", drainedAddress, 1))
		d.quarantineFirstMessage()
		d.requestDrain(firstTarget)
		d.requireForwards(nil, "update")
		hasException := api.HasException(d.drains.GetClaim(d.t.Context()).Exceptions, api.FormatUpdateException(drainedAddress))
		knownissue.ExpectFailure(d.t, d.drains.HasForwardedAll() && !hasException, "the relay does not report its forwarded update as forwarded")
	})
}

func TestKnownIssueFetchedDamageNoticeCountsAsForwardedChat(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.Deliver(envelope.Envelope{From: "author@other.test", Recipients: []address.Address{drainedAddress}, Data: make([]byte, 200<<10), DeduplicationKey: []byte("text")})
		d.UnreadableOffset.Store(1)
		d.quarantineFirstMessage()
		d.requestDrain(firstTarget)
		d.releaseQuarantine()
		d.requireException(drainedAddress, true)
		if count, err := d.Store.GetDisk().AbandonDamagedBlobs(); count != 1 {
			d.t.Fatalf("AbandonDamagedBlobs returned %d and %v, expected 1 blob", count, err)
		}
		d.releaseQuarantine()
		d.settleForwards(map[string]int{"text": 554})
		if count := d.GetStatus(drainedAddress).MessageCount; count != 1 {
			d.t.Fatalf("the mailbox has %d messages, expected the damage notice", count)
		}
		d.Acknowledge(drainedAddress, "the-phone", 2)
		time.Sleep(time.Hour) // An exception lasts until the next full hour.
		knownissue.ExpectFailure(d.t, api.HasException(d.drains.GetClaim(d.t.Context()).Exceptions, drainedAddress), "the claim covers chat that nobody has received")
	})
}

func TestKnownIssueUnreadableUpdateDelaysNewMailToALocalTarget(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.deliverUnreadableUpdate()
		d.requestDrain("target@" + mailboxtest.Domain)
		d.requireForwards(nil, "padding")
		d.deliverChat("new")
		knownissue.ExpectFailure(d.t, slices.Contains(d.settleForwards(nil), "new"), "new chat waits behind an unreadable update")
	})
}

func TestKnownIssueUnreadableUpdateDelaysNewMailAfterAFullWindow(t *testing.T) {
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
		knownissue.ExpectFailure(d.t, slices.Contains(d.settleForwards(nil), "new"), "new chat waits behind an unreadable update")
	})
}

func TestKnownIssueReleasedUpdateIsForwardedAgain(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.requestDrain(firstTarget)
		d.Deliver(newSlices("update", drainedAddress, 1))
		d.requireForwards(nil, "update")
		d.quarantineFirstMessage()
		d.releaseQuarantine()
		texts := d.settleForwards(nil)
		knownissue.ExpectFailure(d.t, len(texts) == 0, "the drain has forwarded %q again", texts)
	})
}
