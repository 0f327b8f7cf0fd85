package pgpmime

import (
	"bytes"
	"crypto/rand"
	"testing"

	"example.org/vostok/internal/format/pgppacket"
)

func TestOnlyTheAnnouncedSignerDeterminesAMailByItsHead(t *testing.T) {
	f := newFixture(t)
	for name, test := range map[string]struct {
		isResigned, isDetermined bool
	}{"signed by the sender": {false, true}, "signed again by another recipient": {true, false}} {
		content, err := f.message.encode(f.alice.Certificate)
		if err != nil {
			t.Fatal(err)
		}
		packets := f.signAs(t, f.alice, f.bob, content)
		if test.isResigned {
			// Bob's packet stands for that of a sender whose content Alice has replaced.
			announcement, _, _ := pgppacket.Cut(f.signAs(t, f.bob, f.bob, content))
			packets = append(bytes.Clone(announcement.Raw), packets...)
		}
		received := decryptAs(t, f.bob, f.encryptPackets(t, f.bob, 1, packets), nil)
		if received.Kind != KindChat || received.IsDeterminedByHead() != test.isDetermined {
			t.Errorf("%s: kind is %v and IsDeterminedByHead %t, expected chat and %t", name, received.Kind, received.IsDeterminedByHead(), test.isDetermined)
		}
	}
}

func TestHeadDigestIgnoresTraceFieldsAndCoversTheBoundary(t *testing.T) {
	payload := make([]byte, HeadSize)
	_, _ = rand.Read(payload)
	raw := Envelope{From: "alice@a.test", Payload: payload}.Encode()
	expected, _ := ComputeHeadDigest(raw)
	if digest, ok := ComputeHeadDigest(append([]byte("Received: by b.test\r\n"), raw...)[:HeadSize]); !ok || digest != expected {
		t.Errorf("the digest of another relay's head is %x, %t; expected %x", digest, ok, expected)
	}
	// With another boundary, the copied bytes would be a preamble.
	if digest, _ := ComputeHeadDigest(bytes.Replace(raw, []byte(outerBoundary), []byte("other"), 1)); digest == expected {
		t.Error("the digest ignores the boundary")
	}
	if _, ok := ComputeHeadDigest(raw[:digestedBodySize]); ok {
		t.Error("a short head has a digest")
	}
}
