package pgpmime

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/armor"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
	openpgp "github.com/ProtonMail/go-crypto/openpgp/v2"
	"pgregory.net/rapid"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgppacket"
)

type fixture struct {
	alice, bob, carol certtest.User
	message           Message
}

func newFixture(t certtest.Failer) fixture {
	return fixture{
		alice: certtest.NewUser(t, "alice@relay1.test"),
		bob:   certtest.NewUser(t, "bob@relay2.test"),
		carol: certtest.NewUser(t, "carol@relay3.test"),
		message: Message{
			From: "alice@relay1.test", To: []address.Address{"bob@relay2.test"}, MessageID: "id@localhost",
			Date: time.Unix(certtest.InitialVersion, 0).UTC(), Text: "secret text",
		},
	}
}

// encryptForBob returns message as Alice sends it.
func (f fixture) encryptForBob(t certtest.Failer, message Message, others ...*cert.Certificate) []byte {
	t.Helper()
	raw, err := Encrypt(f.alice.Identity, f.alice.Certificate, append(others, f.bob.Certificate), message)
	if err != nil {
		t.Fatal(err)
	}
	return raw
}

// encryptPackets returns a message to recipient with arbitrary inner packets.
func (f fixture) encryptPackets(t certtest.Failer, recipient certtest.User, seipdVersion int, packets []byte) []byte {
	t.Helper()
	sessionKey, random := make([]byte, SessionKeySize), certtest.NewRandom("packets")
	keyPacket, keyError := EncryptSessionKey(sessionKey, seipdVersion, recipient.Certificate, random)
	payload, payloadError := EncryptPayload(sessionKey, seipdVersion, packets, random)
	if err := errors.Join(keyError, payloadError); err != nil {
		t.Fatal(err)
	}
	return Envelope{From: f.message.From, MessageID: "outer@localhost", Date: f.message.Date, KeyPackets: [][]byte{keyPacket}, Payload: payload}.Encode()
}

func (f fixture) signAs(t certtest.Failer, signer, recipient certtest.User, content []byte) []byte {
	t.Helper()
	packets, err := signContent(signer.Identity, []*cert.Certificate{recipient.Certificate}, content, f.message)
	if err != nil {
		t.Fatal(err)
	}
	return packets
}

func decryptAs(t certtest.Failer, user certtest.User, raw []byte, lookup LookupFunc) *Received {
	t.Helper()
	received, err := Decrypt(user.Identity, raw, lookup)
	if err != nil {
		t.Fatal(err)
	}
	return received
}

func compressPackets(t testing.TB, packets []byte) []byte {
	t.Helper()
	body := bytes.NewBuffer([]byte{byte(packet.CompressionZIP)})
	writer, err := flate.NewWriter(body, flate.BestSpeed)
	if err != nil {
		t.Fatal(err)
	}
	if _, err = writer.Write(packets); errors.Join(err, writer.Close()) != nil {
		t.Fatal("compression failed")
	}
	return pgppacket.Append(nil, pgppacket.TagCompressedData, body.Bytes())
}

func TestMessageRoundTrip(t *testing.T) {
	f := newFixture(t)
	_, version1Only := certtest.NewPlainKey(t, "dave@mail.test")
	rapid.Check(t, func(t *rapid.T) {
		message := f.message
		message.Text = strings.ReplaceAll(rapid.OneOf(rapid.String(), rapid.StringOf(rapid.RuneFrom([]rune("->\n\u200B ")))).Draw(t, "text"), "\r", "")
		message.FromName = rapid.SampledFrom([]string{"", "Alice", `Älice, "A." <a@b>`}).Draw(t, "name")
		message.Headers = map[string]string{"chat-group-name": rapid.SampledFrom([]string{"Team", "Grüße", "a\r\nAutocrypt: b"}).Draw(t, "group_name")}
		if rapid.Bool().Draw(t, "is_reply") {
			message.InReplyTo, message.Previous, message.Timer = "a@localhost", "b@localhost", 60
		}
		if rapid.Bool().Draw(t, "has_attachment") {
			message.Attachments = []Attachment{{
				FileName:  rapid.SampledFrom([]string{"a.txt", `ü "b".bin`}).Draw(t, "file_name"),
				MediaType: rapid.SampledFrom([]string{"text/plain", "image/png"}).Draw(t, "media_type"),
				Data:      rapid.SliceOfN(rapid.Byte(), 1, 300).Draw(t, "data"),
			}}
		}
		var others []*cert.Certificate
		if rapid.Bool().Draw(t, "seipd_version_1") {
			others = append(others, version1Only)
		}
		received := decryptAs(t, f.bob, f.encryptForBob(t, message, others...), nil)
		received.Date = received.Date.UTC()
		if received.Kind != KindChat || received.Sender.Fingerprint() != f.alice.Identity.Fingerprint() || !reflect.DeepEqual(received.Message, message) {
			t.Fatalf("received %+v, expected %+v", received, message)
		}
	})
}

func TestOuterMessageRevealsNoContentOrRecipient(t *testing.T) {
	f := newFixture(t)
	raw := f.encryptForBob(t, f.message)
	if bytes.Contains(raw, []byte("bob@")) || bytes.Contains(raw, []byte("secret text")) || bytes.Count(raw, []byte("\n")) != bytes.Count(raw, []byte("\r\n")) {
		t.Errorf("message has cleartext or a bare LF:\n%s", raw)
	}
	if _, err := Decrypt(f.carol.Identity, raw, nil); !errors.Is(err, ErrNoKeyPacket) {
		t.Errorf("error for a third party is %v", err)
	}
}

func TestGossipCountsOnlyWhenSigned(t *testing.T) {
	f := newFixture(t)
	f.message.Gossip = []Gossip{{Address: f.carol.Address, Certificate: f.carol.Certificate}}
	gossip := decryptAs(t, f.bob, f.encryptForBob(t, f.message), nil).Gossip
	if len(gossip) != 1 || gossip[0].Address != f.carol.Address || !bytes.Equal(gossip[0].Certificate.Bytes(), f.carol.Certificate.Bytes()) {
		t.Errorf("gossip is %+v", gossip)
	}
	content, err := f.message.encode(f.alice.Certificate)
	if err != nil {
		t.Fatal(err)
	}
	if received := decryptAs(t, f.bob, f.encryptPackets(t, f.bob, 2, NewLiteralPacket(content)), nil); received.Gossip != nil {
		t.Errorf("unsigned gossip is %+v", received.Gossip)
	}
}

func TestForgedMessagesAreUnverified(t *testing.T) {
	f := newFixture(t)
	content, err := f.message.encode(f.alice.Certificate)
	if err != nil {
		t.Fatal(err)
	}
	for name, packets := range map[string][]byte{
		"unsigned":                    NewLiteralPacket(content),
		"signed by another key":       f.signAs(t, f.carol, f.bob, content),
		"signed for another receiver": f.signAs(t, f.alice, f.carol, content),
		"altered after signing":       bytes.Replace(f.signAs(t, f.alice, f.bob, content), []byte("<id@"), []byte("<ID@"), 1),
	} {
		if received := decryptAs(t, f.bob, f.encryptPackets(t, f.bob, 2, packets), nil); received.Kind != KindUnverified || received.Sender != nil {
			t.Errorf("%s: kind is %d", name, received.Kind)
		}
	}
}

func TestLookupVerifiesCompressedMessageWithoutAutocrypt(t *testing.T) {
	f := newFixture(t)
	packets := f.signAs(t, f.alice, f.bob, []byte("Content-Type: text/plain; charset=iso-8859-1\r\n\r\ngr\xfc\xdfe"))
	received := decryptAs(t, f.bob, f.encryptPackets(t, f.bob, 1, compressPackets(t, packets)), func(issuer Issuer) []*cert.Certificate {
		return map[cert.Fingerprint][]*cert.Certificate{f.alice.Identity.Fingerprint(): {f.alice.Certificate}}[issuer.Fingerprint]
	})
	if received.Kind != KindChat || received.Text != "grüße" || received.MessageID != "outer@localhost" || received.From != f.alice.Address {
		t.Errorf("received %+v", received)
	}
}

func TestLibraryReadsAndVerifiesMessage(t *testing.T) {
	f := newFixture(t)
	recipient, certificate := certtest.NewPlainKey(t, "dave@mail.test")
	keyRing, err := openpgp.ReadKeyRing(bytes.NewReader(f.alice.Certificate.Bytes()))
	if err != nil {
		t.Fatal(err)
	}
	block, err := armor.Decode(bytes.NewReader(f.encryptForBob(t, f.message, certificate)))
	if err != nil {
		t.Fatal(err)
	}
	details, err := openpgp.ReadMessage(block.Body, append(keyRing, recipient), nil, &packet.Config{})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(details.UnverifiedBody); err != nil || details.SignedBy == nil || details.SignatureError != nil {
		t.Errorf("read error %v, signature error %v", err, details.SignatureError)
	}
}

func TestAlteredCiphertextIsRefused(t *testing.T) {
	f := newFixture(t)
	for _, seipdVersion := range []int{1, 2} {
		keyPackets, payload, err := SplitPackets(f.encryptPackets(t, f.bob, seipdVersion, NewLiteralPacket([]byte("A: b\r\n\r\ntext"))))
		if err != nil {
			t.Fatal(err)
		}
		for index := range payload {
			altered := slices.Clone(payload)
			altered[index] ^= 1
			if _, err := Decrypt(f.bob.Identity, Envelope{KeyPackets: keyPackets, Payload: altered}.Encode(), nil); err == nil {
				t.Errorf("SEIPD version %d: altered byte %d was accepted", seipdVersion, index)
			}
		}
	}
}

func TestDecryptEnforcesLimits(t *testing.T) {
	f := newFixture(t)
	literal := NewLiteralPacket([]byte("\r\ntext"))
	for expected, packets := range map[string][]byte{
		"decompressed size":  compressPackets(t, make([]byte, MaxMessageSize+1)),
		"packet of type 8":   compressPackets(t, compressPackets(t, literal)),
		"packet of type 11":  slices.Concat(literal, literal),
		"no literal data":    nil,
		"MIME parts":         f.signAs(t, f.alice, f.bob, []byte(string(AppendAutocryptHeader(nil, f.alice.Address, f.alice.Certificate.Bytes()))+"Content-Type: multipart/mixed; boundary=b\r\n\r\n"+strings.Repeat("--b\r\n\r\nx\r\n", 300)+"--b--\r\n")),
		"unusable Autocrypt": NewLiteralPacket([]byte("Autocrypt: keydata=AAAA\r\nContent-Type: multipart/report\r\n\r\n")),
	} {
		if _, err := Decrypt(f.bob.Identity, f.encryptPackets(t, f.bob, 2, packets), nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestCheckEncrypted(t *testing.T) {
	f := newFixture(t)
	valid := string(f.encryptForBob(t, f.message))
	keyPackets, payload, err := SplitPackets([]byte(valid))
	if err != nil {
		t.Fatal(err)
	}
	for name, raw := range map[string]string{
		"own message":  valid,
		"LF line ends": strings.ReplaceAll(valid, "\r\n", "\n"),
		"armor header": strings.Replace(valid, armorBegin+"\r\n", armorBegin+"\r\nComment: x\r\n", 1),
		"marker and padding": string(Envelope{
			KeyPackets: append([][]byte{pgppacket.Append(nil, pgppacket.TagMarker, []byte("PGP"))}, keyPackets...),
			Payload:    pgppacket.Append(slices.Clone(payload), pgppacket.TagPadding, make([]byte, 9)),
		}.Encode()),
		"preamble": strings.Replace(valid, "\r\n\r\n--", "\r\n\r\nThis is PGP/MIME.\r\n--", 1),
	} {
		if err := CheckEncrypted([]byte(raw)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	encodePackets := func(keyPackets [][]byte, payload []byte) string {
		return string(Envelope{KeyPackets: keyPackets, Payload: payload}.Encode())
	}
	for name, raw := range map[string]string{
		"empty":            "",
		"cleartext":        "From: <a@b.test>\r\n\r\nhello\r\n",
		"truncated":        valid[:len(valid)-20],
		"third part":       strings.Replace(valid, "--pgp-mime--", "--pgp-mime\r\n\r\nhello\r\n--pgp-mime--", 1),
		"wrong version":    strings.Replace(valid, "\nVersion: 1", "\nVersion: 2", 1),
		"text after armor": strings.Replace(valid, armorEnd, armorEnd+"\r\nhello", 1),
		"literal packet":   encodePackets(keyPackets, NewLiteralPacket([]byte("hello"))),
		"trailing packet":  encodePackets(keyPackets, slices.Concat(payload, NewLiteralPacket(nil))),
		"no key packet":    encodePackets(nil, payload),
		"many key packets": encodePackets(slices.Repeat(keyPackets, MaxKeyPackets+1), payload),
	} {
		if err := CheckEncrypted([]byte(raw)); !errors.Is(err, ErrNotEncrypted) {
			t.Errorf("%s: error is %v", name, err)
		}
	}
}

func TestArmorChecksumMatchesLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := rapid.SliceOfN(rapid.Byte(), 1, 48).Draw(t, "data")
		var expected bytes.Buffer
		writer, err := armor.Encode(&expected, "PGP MESSAGE", nil)
		if err != nil {
			t.Fatal(err)
		}
		if _, err = writer.Write(data); errors.Join(err, writer.Close()) != nil {
			t.Fatal("armor failed")
		}
		actual := appendArmor(nil, data)
		if decoded, err := decodeArmor(actual); err != nil || !bytes.Equal(decoded, data) || !slices.Equal(strings.Fields(string(actual)), strings.Fields(expected.String())) {
			t.Fatalf("armor is %q, expected %q; error %v", actual, expected.String(), err)
		}
	})
}

func FuzzDecryptMessage(f *testing.F) {
	users := newFixture(f)
	f.Add(users.encryptForBob(f, users.message))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if _, err := Decrypt(users.bob.Identity, raw, nil); errors.Is(err, ErrNotEncrypted) != (CheckEncrypted(raw) != nil) {
			t.Fatalf("Decrypt and CheckEncrypted disagree: %v", err)
		}
	})
}

// FuzzDecryptPackets mutates the packets below the armor.
func FuzzDecryptPackets(f *testing.F) {
	users := newFixture(f)
	for _, seipdVersion := range []int{1, 2} {
		keyPackets, payload, err := SplitPackets(users.encryptPackets(f, users.bob, seipdVersion, NewLiteralPacket([]byte("Chat-Text: text\r\n\r\n"))))
		if err != nil {
			f.Fatal(err)
		}
		f.Add(keyPackets[0][2:], payload[2:])
	}
	f.Fuzz(func(t *testing.T, keyBody, payloadBody []byte) {
		envelope := Envelope{
			KeyPackets: [][]byte{pgppacket.Append(nil, pgppacket.TagPublicKeyEncryptedKey, keyBody)},
			Payload:    pgppacket.Append(nil, pgppacket.TagEncryptedData, payloadBody),
		}
		if received, err := Decrypt(users.bob.Identity, envelope.Encode(), nil); err == nil && received.Headers["chat-text"] != "text" {
			t.Fatalf("forged header %q", received.Headers)
		}
	})
}

// FuzzDecryptPlaintext mutates what is below the encryption, which any holder
// of the receiver's certificate controls.
func FuzzDecryptPlaintext(f *testing.F) {
	users := newFixture(f)
	users.message.Attachments = []Attachment{{FileName: "a.bin", Data: []byte("data")}}
	users.message.Gossip = []Gossip{{Address: users.carol.Address, Certificate: users.carol.Certificate}}
	content, err := users.message.encode(users.alice.Certificate)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(users.signAs(f, users.alice, users.bob, content), false)
	f.Add(compressPackets(f, NewLiteralPacket(content)), false)
	f.Add(content, true)
	f.Fuzz(func(t *testing.T, data []byte, isContent bool) {
		if isContent {
			data = users.signAs(t, users.alice, users.bob, data)
		}
		received, err := Decrypt(users.bob.Identity, users.encryptPackets(t, users.bob, 2, data), nil)
		if err == nil && received.Kind == KindChat && !isContent && received.Text != users.message.Text {
			t.Fatalf("forged text %q", received.Text)
		}
	})
}

func BenchmarkChat(b *testing.B) {
	f := newFixture(b)
	raw := f.encryptForBob(b, f.message)
	b.Run("encrypt", func(b *testing.B) {
		for b.Loop() {
			f.encryptForBob(b, f.message)
		}
		b.ReportMetric(float64(len(raw)), "message-bytes")
	})
	b.Run("check", func(b *testing.B) {
		for b.Loop() {
			if err := CheckEncrypted(raw); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("decrypt", func(b *testing.B) {
		for b.Loop() {
			decryptAs(b, f.bob, raw, nil)
		}
	})
}
