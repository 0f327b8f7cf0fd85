package drain_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

var encryptedImport = pgpmime.Envelope{From: "author@other.test", MessageID: "id@localhost", KeyPackets: [][]byte{{0xc1, 1, 3}}, Payload: []byte{0xd2, 1, 1}}.Encode()

func (d *scriptedDrain) importMessage(data []byte) {
	d.Update(func(tx *store.Tx) error {
		_, err := d.Mailboxes.Import(tx, drainedAddress, []mailbox.Imported{{Envelope: envelope.Envelope{From: "author@other.test", Data: data}, Received: time.Now()}})
		return err
	})
}

func TestRefusedImportedMailFailsNoDrain(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.importMessage(encryptedImport)
		d.requestDrain(firstTarget)
		d.requireForwards(map[string]int{"": 554}, "") // It has no deduplication key.
		d.Update(func(tx *store.Tx) error {
			uid, _, err := d.drains.GetForwardedUID(tx, drainedAddress)
			if uid != math.MaxUint32 {
				t.Errorf("the drain has forwarded the UIDs through %d, expected all", uid)
			}
			return err
		})
	})
}

func TestRepeatedRequestResendsOnlyRefusedImportedMail(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.importMessage(encryptedImport)
		d.deliverChat("delivered")
		d.requestDrain(firstTarget)
		d.requireForwards(map[string]int{"": 550}, "", "delivered")
		d.requestDrain(firstTarget)
		d.requireForwards(nil, "")
		d.requestDrain(firstTarget)
		time.Sleep(day)
		d.requireForwards(nil)
	})
}

func TestLargeImportedCleartextIsNotForwarded(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.importMessage(append([]byte("From: <author@other.test>\r\n\r\n"), bytes.Repeat([]byte("text\r\n"), store.ChunkBytes)...))
		d.requestDrain(firstTarget)
		d.requireForwards(nil)
	})
}

func TestImportedMailIsForwardedAfterItsQuarantine(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.importMessage(encryptedImport)
		d.quarantineFirstMessage()
		d.requestDrain(firstTarget)
		d.requireForwards(nil)
		d.releaseQuarantine()
		d.requireForwards(nil, "")
	})
}
