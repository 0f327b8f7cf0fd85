package drain_test

import (
	"context"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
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
			t.Errorf("the drain has forwarded the deduplication keys %q, expected one", texts)
		}
	})
}
