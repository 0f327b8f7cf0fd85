//go:build linux

package blackbox

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/mail"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

// An observer is a contact of every user that runs no Vostok code: a plain
// OpenPGP key and a mailbox. It shows which updates really arrive.
type observer struct {
	address string
	key     *openpgp.Entity
	cursor  uint32
}

const (
	// observerCount makes two chunks.
	observerCount = 210
	// The observers with these indexes are not eligible.
	blockedObserverIndex, staleObserverIndex = 0, 1
)

var (
	observerAddressPattern = regexp.MustCompile(`observer\d+@[a-z0-9.]+test`)
	vCardKeyPattern        = regexp.MustCompile(`base64\\?,([A-Za-z0-9+/=]+)`)
)

func newObserver(index int) *observer {
	address := fmt.Sprintf("observer%d@%s", index, durableDomains[index%len(durableDomains)])
	config := &packet.Config{Algorithm: packet.PubKeyAlgoEdDSA}
	if index%3 > 0 {
		config.AEADConfig = &packet.AEADConfig{} // Advertises SEIPD v2.
	}
	return &observer{address: address, key: must(openpgp.NewEntity("", "", address, config))}
}

func (o *observer) formatVCard(revision time.Time) string {
	var key bytes.Buffer
	mustSucceed(o.key.Serialize(&key))
	return fmt.Sprintf("BEGIN:VCARD\r\nVERSION:4.0\r\nFN:%[1]s\r\nEMAIL:%[1]s\r\nKEY:data:application/pgp-keys;base64,%s\r\nREV:%s\r\nEND:VCARD\r\n",
		o.address, base64.StdEncoding.EncodeToString(key.Bytes()), revision.UTC().Format("20060102T150405Z"))
}

// fetchUpdates adds the observer's new mail to the history.
func (o *observer) fetchUpdates(n *localNetwork) error {
	_, err := n.fetchMail(o.address, o.cursor, func(uid uint32, raw []byte) {
		o.cursor = uid
		update := observedUpdate{Observer: o.address, FetchedAt: time.Now()}
		if err := o.decodeUpdate(raw, &update); err != nil {
			update.Defect = err.Error()
		}
		n.history.update(func(h *history) { h.Updates = append(h.Updates, update) })
	})
	return err
}

func (o *observer) decodeUpdate(raw []byte, update *observedUpdate) error {
	packets, err := parseMail(raw)
	if err != nil || len(packets) < 2 {
		return errors.Join(errors.New("not PGP/MIME"), err)
	}
	update.KeyPacketCount = len(packets) - 1
	parsed, err := packets[0].Parse()
	keyPacket, isKeyPacket := parsed.(*packet.EncryptedKey)
	if !isKeyPacket {
		return errors.Join(errors.New("no key packet"), err)
	}
	update.HasKeyID = keyPacket.KeyId != 0 || len(keyPacket.KeyFingerprint) > 0
	if err := keyPacket.Decrypt(o.key.Subkeys[0].PrivateKey, nil); err != nil {
		return err
	}
	update.SessionKey = fmt.Sprintf("%.8x", sha256.Sum256(keyPacket.Key))
	update.KeyPacket = fmt.Sprintf("%.8x", sha256.Sum256(packets[0].Contents))
	var encrypted bytes.Buffer
	for _, next := range packets {
		mustSucceed(next.Serialize(&encrypted))
	}
	message, err := openpgp.ReadMessage(&encrypted, openpgp.EntityList{o.key}, nil, nil)
	if err != nil {
		return err
	}
	plaintext, err := io.ReadAll(message.UnverifiedBody)
	if err != nil {
		return err
	}
	update.NamedObservers = observerAddressPattern.FindAllString(string(raw)+string(plaintext), -1)
	inner, err := mail.ReadMessage(bytes.NewReader(plaintext))
	if err != nil {
		return err
	}
	update.HasGossip = inner.Header.Get("Autocrypt-Gossip") != ""
	if outer, err := mail.ReadMessage(bytes.NewReader(raw)); err == nil {
		update.MessageID = outer.Header.Get("Message-ID")
	}
	_, keyData, _ := strings.Cut(inner.Header.Get("Autocrypt"), "keydata=")
	certificate, err := base64.StdEncoding.DecodeString(strings.ReplaceAll(keyData, " ", ""))
	if err == nil {
		update.User, update.List, err = verifyRelayList(certificate)
	}
	return err
}

// verifyRelayList returns the fingerprint and the signed list of a certificate.
func verifyRelayList(certificate []byte) (fingerprint string, list relayList, err error) {
	reader := packet.NewReader(bytes.NewReader(certificate))
	first, _ := reader.Next()
	second, err := reader.Next()
	key, isKey := first.(*packet.PublicKey)
	signature, isSignature := second.(*packet.Signature)
	if !isKey || !isSignature {
		return "", list, errors.Join(errors.New("no direct key signature"), err)
	}
	list.Version = uint32(signature.CreationTime.Unix())
	for _, notation := range signature.Notations {
		if notation.Name == "relays@chatmail.at" {
			list.Addresses = strings.Split(string(notation.Value), ",")
		}
	}
	return fmt.Sprintf("%X", key.Fingerprint), list, key.VerifyDirectKeySignature(signature)
}

func extractCertificate(vCard []byte) []byte {
	unfolded := bytes.ReplaceAll(vCard, []byte("\r\n "), nil)
	return must(base64.StdEncoding.DecodeString(string(vCardKeyPattern.FindSubmatch(unfolded)[1])))
}

// forgeCertificate raises the version by a year and changes the addresses, without a new signature.
func forgeCertificate(certificate []byte) []byte {
	_, list, err := verifyRelayList(certificate)
	mustSucceed(err)
	encodeVersion := func(version uint32) []byte { return binary.BigEndian.AppendUint32(nil, version) }
	forged := bytes.ReplaceAll(certificate, encodeVersion(list.Version), encodeVersion(list.Version+365*86400))
	return bytes.ReplaceAll(forged, []byte("@relay"), []byte("@"+forgedDomainPrefix))
}

// buildUpdate returns an update from an arbitrary sender, as anyone who holds certificate can make one.
func buildUpdate(from, messageID string, certificate, recipientCertificate []byte) []byte {
	var encrypted bytes.Buffer
	recipients := must(openpgp.ReadKeyRing(bytes.NewReader(recipientCertificate)))
	plaintext := must(openpgp.Encrypt(&encrypted, recipients, nil, &openpgp.FileHints{IsBinary: true}, &packet.Config{
		Time: func() time.Time { return time.Now().AddDate(1, 0, 0) }, // The scaled clock signs in the future.
	}))
	fmt.Fprintf(plaintext, "Autocrypt: addr=%s; keydata=", from)
	for line := range slices.Chunk([]byte(base64.StdEncoding.EncodeToString(certificate)), 76) {
		fmt.Fprintf(plaintext, "\r\n %s", line)
	}
	fmt.Fprint(plaintext, "\r\nContent-Type: multipart/report; report-type=disposition-notification; boundary=b\r\n\r\n",
		"--b\r\n\r\nKeyupdate\r\n--b\r\nContent-Type: message/disposition-notification\r\n\r\n\r\n--b--\r\n")
	mustSucceed(plaintext.Close())
	return formatMail(from, messageID, encrypted.Bytes())
}
