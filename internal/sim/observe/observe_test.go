package observe

import (
	"bytes"
	"compress/flate"
	"slices"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/format/pgppacket"
	"example.org/vostok/internal/sim/history"
)

const (
	senderAddress = "keyupdate@new.test"
	moverIndex    = 7
)

// draft holds the parts of an update from Alice to Bob and Carol.
type draft struct {
	t                 testing.TB
	alice, bob, carol certtest.User
	sessionKey        []byte
	seipdVersion      int
	keyPackets        [][]byte
	outerHeader       string
	plaintext         []byte
	// wrap, unless nil, replaces the literal packet.
	wrap func(literal []byte) []byte
}

func newDraft(t testing.TB, seipdVersion int) *draft {
	d := &draft{
		t: t, sessionKey: bytes.Repeat([]byte{1}, pgpmime.SessionKeySize), seipdVersion: seipdVersion,
		alice: certtest.NewUser(t, "alice@new.test"), bob: certtest.NewUser(t, "bob@b.test"), carol: certtest.NewUser(t, "carol@c.test"),
	}
	for _, user := range []certtest.User{d.carol, d.bob} {
		keyPacket, err := pgpmime.EncryptSessionKey(d.sessionKey, seipdVersion, user.Certificate, certtest.NewRandom("key packet"))
		if err != nil {
			t.Fatal(err)
		}
		d.keyPackets = append(d.keyPackets, keyPacket)
	}
	d.plaintext = append(pgpmime.AppendAutocryptHeader(nil, senderAddress, d.alice.Certificate.CompactBytes()), "\r\n"...)
	return d
}

func (d *draft) encode() []byte {
	packets := pgpmime.NewLiteralPacket(d.plaintext)
	if d.wrap != nil {
		packets = d.wrap(packets)
	}
	payload, err := pgpmime.EncryptPayload(d.sessionKey, d.seipdVersion, packets, certtest.NewRandom("payload"))
	if err != nil {
		d.t.Fatal(err)
	}
	envelope := pgpmime.Envelope{From: senderAddress, MessageID: "id@localhost", Date: time.Unix(0, 0), KeyPackets: d.keyPackets, Payload: payload}
	return append([]byte(d.outerHeader), envelope.Encode()...)
}

// compressPackets returns a compressed data packet in which trailer follows the DEFLATE stream.
func compressPackets(packets []byte, trailer string) []byte {
	body := bytes.NewBuffer([]byte{byte(packet.CompressionZIP)})
	writer, _ := flate.NewWriter(body, flate.BestSpeed) // The level is valid, and a bytes.Buffer never fails.
	_, _ = writer.Write(packets)
	_ = writer.Close()
	return pgppacket.Append(nil, pgppacket.TagCompressedData, append(body.Bytes(), trailer...))
}

func makeRecipient(user certtest.User) Recipient {
	return Recipient{
		Identity: user.Identity, Addresses: []address.Address{user.Address},
		ResolvePeer: func(cert.Fingerprint) (uint32, bool) { return moverIndex, true },
	}
}

func TestUpdateIsDecryptedOnceUnlessRequested(t *testing.T) {
	for _, seipdVersion := range []int{1, 2} {
		d, inspector := newDraft(t, seipdVersion), NewInspector()
		d.outerHeader = "Delivered-To: bob@b.test\r\nReturn-Path: <keyupdate@forwarder.test>\r\n"
		raw := d.encode()
		for _, step := range []struct {
			decrypt bool
			flags   history.Flags
		}{{false, history.Decrypted}, {false, 0}, {true, history.Decrypted}} {
			actual, isUpdate := inspector.InspectUpdate(raw, makeRecipient(d.bob), step.decrypt)
			expected := history.Event{
				Kind: history.UpdateFetched, Peer: moverIndex, Version: certtest.InitialVersion, List: history.DigestList([]string{"alice@new.test"}),
				Message: actual.Message, SessionKey: actual.SessionKey, Count: 2, Size: uint32(len(raw)), Flags: step.flags,
			}
			if !isUpdate || actual != expected || actual.SessionKey == 0 {
				t.Errorf("SEIPD version %d: event is %+v, expected %+v", seipdVersion, actual, expected)
			}
		}
	}
}

func TestDefectiveUpdatesAreFlagged(t *testing.T) {
	const leak = history.Decrypted | history.RevealsRecipient
	for name, test := range map[string]struct {
		expected history.Flags
		edit     func(*draft)
	}{
		"address in an outer header": {leak, func(d *draft) { d.outerHeader = "Cc: <Carol@c.test>\r\n" }},
		"address in the plaintext":   {leak, func(d *draft) { d.plaintext = append(d.plaintext, "also to carol@c.test"...) }},
		"address in the compressed plaintext": {leak, func(d *draft) {
			d.plaintext, d.wrap = append(d.plaintext, "also to carol@c.test"...), func(literal []byte) []byte { return compressPackets(literal, "") }
		}},
		"packet after the literal data": {history.Unreadable, func(d *draft) {
			d.wrap = func(literal []byte) []byte { return compressPackets(slices.Concat(literal, literal), "") }
		}},
		"bytes after the DEFLATE stream": {history.Unreadable, func(d *draft) {
			d.wrap = func(literal []byte) []byte { return compressPackets(literal, "carol@c.test") }
		}},
		"packet after the compressed data": {history.Unreadable, func(d *draft) {
			d.wrap = func(literal []byte) []byte { return append(compressPackets(literal, ""), literal...) }
		}},
		"certificate of another recipient": {leak, func(d *draft) {
			gossip := pgpmime.AppendAutocryptHeader(nil, senderAddress, d.carol.Certificate.Bytes())
			d.plaintext = slices.Concat(bytes.Replace(gossip, []byte("Autocrypt"), []byte("Autocrypt-Gossip"), 1), d.plaintext)
		}},
		"key ID in a key packet": {leak, func(d *draft) {
			var named bytes.Buffer
			if err := packet.SerializeEncryptedKeyAEAD(&named, &d.carol.Identity.DecryptionKey().PublicKey, packet.CipherAES128, true, d.sessionKey, nil); err != nil {
				t.Fatal(err)
			}
			d.keyPackets[0] = named.Bytes()
		}},
		"key packet of another recipient only": {history.Unreadable, func(d *draft) { d.keyPackets = d.keyPackets[:1] }},
		"payload under another key":            {history.Unreadable, func(d *draft) { d.sessionKey[0]++ }},
		"no certificate":                       {history.Unreadable, func(d *draft) { d.plaintext = []byte("Subject: empty\r\n\r\n") }},
	} {
		d := newDraft(t, 2)
		test.edit(d)
		event, _ := NewInspector().InspectUpdate(d.encode(), makeRecipient(d.bob), true)
		if event.Flags != test.expected || event.Text == "" {
			t.Errorf("%s: event is %+v, expected flags %d and a cause", name, event, test.expected)
		}
	}
}

func TestChatAndReceiptsAreNotUpdates(t *testing.T) {
	d := newDraft(t, 2)
	chat := bytes.Replace(d.encode(), []byte(senderAddress), []byte(d.alice.Address), 1)
	d.plaintext = append(pgpmime.AppendAutocryptHeader(nil, senderAddress, d.bob.Certificate.CompactBytes()), "\r\n"...)
	for name, raw := range map[string][]byte{"chat": chat, "receipt": d.encode()} {
		if event, isUpdate := NewInspector().InspectUpdate(raw, makeRecipient(d.bob), true); isUpdate {
			t.Errorf("%s yields the event %+v, expected none", name, event)
		}
	}
}

func FuzzInspectUpdate(f *testing.F) {
	d := newDraft(f, 2)
	f.Add(d.encode())
	f.Fuzz(func(t *testing.T, raw []byte) {
		event, isUpdate := NewInspector().InspectUpdate(raw, makeRecipient(d.bob), true)
		if isUpdate && event.Flags&history.Unreadable == 0 && event.Version != certtest.InitialVersion {
			t.Fatalf("accepted %+v, which Alice did not sign", event)
		}
	})
}
