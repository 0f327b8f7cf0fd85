package pgpmime

import (
	"bytes"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

func TestRelayThatSignsAForwardIsNotItsSender(t *testing.T) {
	f := newFixture(t)
	lookup := func(Issuer) []*cert.Certificate { return []*cert.Certificate{f.alice.Certificate} }
	for expected, header := range map[address.Address][]byte{"": nil, f.alice.Address: AppendAutocryptHeader(nil, f.alice.Address, f.alice.Certificate.Bytes())} {
		raw := f.encryptPackets(t, f.bob, 2, f.signAs(t, f.alice, f.bob, append(header, "\r\ntext"...)))
		_, afterFrom, _ := bytes.Cut(raw, []byte("\r\n"))
		received := decryptAs(t, f.bob, append([]byte("From: <noreply@old.test>\r\n"), afterFrom...), lookup)
		if received.Kind != KindChat || received.From != expected {
			t.Errorf("message of kind %d is from %q, expected chat from %q", received.Kind, received.From, expected)
		}
	}
}

func TestForwardThatWasSignedAnewKeepsItsMessageID(t *testing.T) {
	f := newFixture(t)
	raw := f.encryptPackets(t, f.bob, 2, f.signAs(t, f.alice, f.bob, []byte("\r\ntext")))
	raw = append([]byte(address.ReplacedMessageIDField+": <original@localhost>\r\n"), raw...)
	received := decryptAs(t, f.bob, raw, func(Issuer) []*cert.Certificate { return []*cert.Certificate{f.alice.Certificate} })
	if received.MessageID != "original@localhost" {
		t.Errorf("MessageID is %q, expected original@localhost", received.MessageID)
	}
}
