package drain_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

func TestKnownIssueImportedMailIsNotForwarded(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		message := envelope.Envelope{From: "author@other.test", SourceDomain: "other.test", Data: []byte("text"), DeduplicationKey: []byte("text")}
		d.Update(func(tx *store.Tx) error {
			_, err := d.Mailboxes.Import(tx, drainedAddress, []mailbox.Imported{{Envelope: message, Received: time.Now()}})
			return err
		})
		d.requestDrain(firstTarget)
		texts := d.settleForwards(nil)
		knownissue.ExpectFailure(d.t, len(texts) == 1, "the drain has forwarded %q, expected the unread imported message", texts)
	})
}
