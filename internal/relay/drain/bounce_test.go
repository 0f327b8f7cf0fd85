package drain_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/relay/envelope"
)

func (d *scriptedDrain) deliverBounce(target address.Address, messageID string) {
	report := dsn.Report{MessageID: messageID, Recipients: []dsn.Recipient{{Address: target, Action: dsn.Failed, Status: "5.2.2", Diagnostic: "552 5.2.2 mailbox is full"}}}
	d.Deliver(envelope.Envelope{Recipients: []address.Address{drainedAddress}, SourceDomain: target.Domain(), Data: dsn.Format(report, drainedAddress, time.Now())})
}

func TestBouncedForwardCountsAsRefusedAndIsSentAgainOnRequest(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.requestDrain(firstTarget)
		for _, name := range []string{"first", "bounced", "last"} {
			d.Deliver(envelope.Envelope{
				From: "author@other.test", SourceDomain: "other.test", Recipients: []address.Address{drainedAddress}, DeduplicationKey: []byte(name),
				Data: []byte("From: author@other.test\r\nMessage-ID: <" + name + "@localhost>\r\n\r\ntext\r\n"),
			})
		}
		d.requireForwards(nil, "first", "bounced", "last")
		d.deliverBounce(secondTarget, "first@localhost")
		d.deliverBounce(firstTarget, "unknown@localhost")
		d.requireForwards(nil)
		d.requireForwardedAll(true)

		d.deliverBounce(firstTarget, "bounced@localhost")
		d.requireForwards(nil)
		d.requireForwardedAll(false)
		d.requestDrain(firstTarget)
		d.requireForwards(nil, "bounced")
		d.requireForwardedAll(true)
	})
}
