package pgpmime

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	openpgp "github.com/ProtonMail/go-crypto/openpgp/v2"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
)

func TestSigningSubkeyVerifiesInBothFormsOfRFC3156(t *testing.T) {
	f := newFixture(t)
	entity, _ := certtest.NewPlainKey(t, "dave@mail.test")
	const content = "Content-Type: text/plain\r\n\r\nline one\r\nline two\r\n"
	var binary, armored bytes.Buffer
	err := errors.Join(entity.AddSigningSubkey(&packet.Config{Algorithm: packet.PubKeyAlgoEdDSA}),
		openpgp.DetachSign(&binary, []*openpgp.Entity{entity}, strings.NewReader(content), nil),
		openpgp.ArmoredDetachSign(&armored, []*openpgp.Entity{entity}, strings.NewReader(content), &openpgp.SignParams{Config: &packet.Config{}}))
	if err != nil {
		t.Fatal(err)
	}
	stored := certtest.ParseEntity(t, entity)
	lookup := func(issuer Issuer) []*cert.Certificate {
		return map[uint64][]*cert.Certificate{entity.Subkeys[1].PublicKey.KeyId: {stored}}[issuer.KeyID]
	}
	detached := fmt.Sprintf("Chat-Group-ID: unsigned-field\r\nContent-Type: multipart/signed; boundary=b; protocol=\"application/pgp-signature\"\r\n\r\n"+
		"--b\r\n%s\r\n--b\r\nContent-Type: application/pgp-signature; name=a.asc\r\n\r\n%s\r\n--b--\r\n", content, &armored)
	for name, packets := range map[string][]byte{
		"combined":               slices.Concat(binary.Bytes(), NewLiteralPacket([]byte(content))),
		"detached":               NewLiteralPacket([]byte(detached)),
		"detached, LF line ends": NewLiteralPacket([]byte(strings.ReplaceAll(detached, "\r\n", "\n"))),
	} {
		raw := f.encryptPackets(t, f.bob, 1, packets)
		if received := decryptAs(t, f.bob, raw, lookup); received.Kind != KindChat || received.Text != "line one\nline two\n" || received.Headers != nil || received.Attachments != nil {
			t.Errorf("%s: received %+v", name, received)
		}
		if received := decryptAs(t, f.bob, raw, nil); !errors.Is(received.SignatureError, ErrUnknownSigner) {
			t.Errorf("%s: error without the key is %v", name, received.SignatureError)
		}
		withOuterKey := append(AppendAutocryptHeader(nil, "dave@mail.test", stored.Bytes()), raw...)
		if received := decryptAs(t, f.bob, withOuterKey, nil); received.Kind != KindChat {
			t.Errorf("%s: error with an outer Autocrypt header is %v", name, received.SignatureError)
		}
		altered := f.encryptPackets(t, f.bob, 1, bytes.Replace(packets, []byte("line two"), []byte("line 2.0"), 1))
		if received := decryptAs(t, f.bob, altered, lookup); received.Kind != KindUnverified {
			t.Errorf("%s: an altered text was accepted", name)
		}
	}
}

func TestBodiesOfOtherPrograms(t *testing.T) {
	f := newFixture(t)
	const chat, reply = "Chat-Version: 1.0\n", "Chat-Version: 1.0\nIn-Reply-To: <a@b>\n"
	for content, expected := range map[string]Message{
		chat + "\ntext\n\n-- \nmy bio":              {Text: "text", Bio: "my bio"},
		chat + "\n-- \nmy bio":                      {Bio: "my bio"},
		chat + "\n> typed":                          {Text: "> typed"},
		reply + "\n\n> typed":                       {Text: "> typed"},
		reply + "\n> one\n> two\n\n> typed":         {Text: "> typed", Quote: "one\ntwo"},
		chat + "Content-Disposition: reaction\n\n+": {Text: "+", IsReaction: true},
		chat + "\n---------- Forwarded message ----------\nFrom: Delta Chat\n\ntext": {Text: "text", IsForwarded: true},
		"\ntext\n-- \nsignature":         {Text: "text\n-- \nsignature"},
		"Subject: only this\n\n":         {Text: "only this"},
		"Content-Type: text/html\n\n<p>": {Attachments: []Attachment{{FileName: htmlFileName, MediaType: "text/html", Data: []byte("<p>")}}},
		"Content-Type: text/plain; format=flowed\n\n> a \n> b\none \ntwo\n From":                                      {Text: "> a b\none two\nFrom"},
		"Content-Type: multipart/mixed; boundary=b\n\n--b\n\none\n--b\n\ntwo\n--b--\n":                                {Text: "one\ntwo"},
		"Content-Type: multipart/alternative; boundary=b\n\n--b\n\none\n--b\nContent-Type: text/html\n\n<p>\n--b--\n": {Text: "one"},
	} {
		packets := f.signAs(t, f.alice, f.bob, append(AppendAutocryptHeader(nil, f.alice.Address, f.alice.Certificate.Bytes()), content...))
		actual := decryptAs(t, f.bob, f.encryptPackets(t, f.bob, 2, packets), nil).Message
		actual.From, actual.MessageID, actual.Date, actual.InReplyTo = "", "", time.Time{}, ""
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q gave %+v, expected %+v", content, actual, expected)
		}
	}
}

func TestPasswordOpensOnlyItsMessage(t *testing.T) {
	f := newFixture(t)
	raw, err := EncryptWithPassword(f.alice.Identity, f.alice.Certificate, []byte("right"), f.message)
	if err != nil {
		t.Fatal(err)
	}
	for password, expected := range map[string]error{"right": nil, "wrong": ErrNoKeyPacket} {
		received, err := DecryptWithOptions(f.bob.Identity, raw, DecryptOptions{Passwords: []string{"other", password}})
		if !errors.Is(err, expected) || (err == nil && received.Text != f.message.Text) {
			t.Errorf("password %q: error is %v, expected %v", password, err, expected)
		}
	}
}
