package mailbox

import (
	"testing"
	"time"
)

// Devices and Delta Chat recognize a slice that they fetch again by its Message-ID.
func TestMessageIDOfASliceStaysTheSameAcrossReleases(t *testing.T) {
	message := Message{UID: 7, Received: time.Unix(1_800_000_000, 0), owner: "a@relay.test", keyPacket: []byte("key")}
	if actual, expected := message.deriveMessageID(), "ox3py4ozyl2w2crljlnws5aysi@localhost"; actual != expected {
		t.Errorf("the Message-ID is %q, expected %q", actual, expected)
	}
}
