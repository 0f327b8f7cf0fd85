package backlog

import (
	"fmt"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
)

// The benchmarks expect one stored update for each recipient of an upload.
func TestMailboxesStoreEveryRecipientOfASkewedUpload(t *testing.T) {
	const drawsPerOwner = maxDrawsPerAddress + 4
	owners := make([]address.Address, uploadSize/maxDrawsPerAddress+1)
	for index := range owners {
		owners[index] = address.Address(fmt.Sprintf("user%d@%s", index, mailboxtest.Domain))
	}
	drawCount := 0
	upload := newUploadBuilder(t).buildUpload(func() address.Address {
		drawCount++
		return owners[(drawCount-1)/drawsPerOwner]
	})

	message := envelope.Envelope{
		From: address.UpdateSender("other.test"), SourceDomain: "other.test", Class: envelope.Update, Data: upload.Groups[0].Payload,
	}
	for _, recipient := range upload.Groups[0].Recipients {
		message.Recipients, message.KeyPackets = append(message.Recipients, recipient.Address), append(message.KeyPackets, recipient.KeyPacket)
	}
	fixture := mailboxtest.New(t, mailbox.Limits{}, owners...)
	fixture.Deliver(message)
	storedCount := 0
	for _, owner := range owners {
		storedCount += fixture.GetStatus(owner).MessageCount
	}
	if storedCount != uploadSize {
		t.Fatalf("mailboxes hold %d updates, expected %d", storedCount, uploadSize)
	}
}
