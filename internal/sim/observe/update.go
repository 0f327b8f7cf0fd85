// Package observe derives history events from the bytes that a simulated
// client exchanges with relays.
//
// Start at [Recorder]. Its [Inspector] reads fetched updates.
// The inspector parses and decrypts with the standard library and go-crypto,
// not with the product's message code, so that a defect there cannot hide itself.
package observe

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/mail"
	"slices"
	"strings"
	"sync"

	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/sim/history"
)

const (
	// ForgerAddress is the sender of the updates that faults make.
	ForgerAddress = "keyupdate@forger.test"

	// maxCachedPayloads is above the number of announcements in a full-size run.
	maxCachedPayloads = 1 << 20

	// Packet tags (RFC 9580, section 5).
	tagKeyPacket     = 1
	tagEncryptedData = 18
)

// Recipient is the owner of the mailbox that a message came from.
type Recipient struct {
	Identity *cert.Identity
	// Addresses holds the owner's current and former addresses.
	Addresses []address.Address
	// ResolvePeer returns the index of the user with a fingerprint.
	ResolvePeer func(cert.Fingerprint) (user uint32, found bool)
}

// Inspector is safe for concurrent use. Share one in a process: it decrypts
// and verifies each distinct payload once.
type Inspector struct {
	mutex    sync.RWMutex
	payloads map[uint64]*payload
}

// NewInspector returns an inspector with an empty cache.
func NewInspector() *Inspector { return &Inspector{payloads: map[uint64]*payload{}} }

// InspectUpdate returns the UpdateFetched event for a raw message. The caller
// sets At, User, Device, Mailbox, UID and Reference. isUpdate is false for
// other mail, and for the receipt of the recipient's own announcement.
//
// If decrypt is false and another recipient has decrypted the same payload, the
// recipient's key is not tried, and the event lacks the flag Decrypted.
func (i *Inspector) InspectUpdate(raw []byte, recipient Recipient, decrypt bool) (event history.Event, isUpdate bool) {
	message, err := mail.ReadMessage(bytes.NewReader(raw))
	if err != nil {
		return history.Event{}, false
	}
	from, err := mail.ParseAddress(message.Header.Get("From"))
	if err != nil || !isUpdateSender(from.Address) {
		return history.Event{}, false
	}
	event = history.Event{Kind: history.UpdateFetched, Size: uint32(len(raw))}
	if from.Address == ForgerAddress {
		event.Flags = history.Injected
		return event, true
	}
	parts, err := splitUpdate(raw)
	var content *payload
	if err == nil {
		event.Count, event.Message = uint32(len(parts.keyPackets)), history.Digest(parts.payload.Contents)
		content, err = i.openPayload(&event, parts, recipient.Identity, decrypt)
	}
	if err == nil {
		if content.fingerprint == recipient.Identity.Fingerprint() {
			return history.Event{}, false
		}
		var found bool
		if event.Peer, found = recipient.ResolvePeer(content.fingerprint); !found {
			err = fmt.Errorf("it carries the unknown key %s", content.fingerprint)
		}
	}
	if err != nil {
		event.Flags, event.Text = history.Unreadable, err.Error()
		return event, true
	}
	event.Version, event.List, event.SessionKey = content.version, content.list, history.Digest(content.sessionKey)
	allowed := []string{strings.Trim(message.Header.Get("Message-ID"), "<> ")}
	for _, own := range recipient.Addresses {
		allowed = append(allowed, own.String())
	}
	if event.Text = findLeak(parts, content, allowed); event.Text != "" {
		event.Flags |= history.RevealsRecipient
	}
	return event, true
}

func isUpdateSender(mailbox string) bool {
	return strings.HasPrefix(strings.ToLower(mailbox), "keyupdate@")
}

// updateParts is an update, split without decrypting it.
type updateParts struct {
	cleartext  []byte // everything outside the armored data
	keyPackets []*packet.OpaquePacket
	payload    *packet.OpaquePacket
}

func splitUpdate(raw []byte) (updateParts, error) {
	start, end := bytes.Index(raw, []byte("-----BEGIN PGP MESSAGE-----")), bytes.LastIndex(raw, []byte("-----END PGP MESSAGE-----"))
	if start < 0 || end < start {
		return updateParts{}, errors.New("it has no armored OpenPGP message")
	}
	// The armor package of go-crypto is slow, and every delivery passes here.
	const lineEnd = "\r\n"
	headers, body, _ := bytes.Cut(raw[start:end], []byte(lineEnd+lineEnd))
	body, checksum, _ := bytes.Cut(body, []byte(lineEnd+"="))
	packets, err := base64.StdEncoding.AppendDecode(nil, body)
	if err != nil {
		return updateParts{}, fmt.Errorf("decode armor: %w", err)
	}
	parts := updateParts{cleartext: slices.Concat(raw[:start], headers, []byte(lineEnd), checksum, raw[end:])}
	for reader := packet.NewOpaqueReader(bytes.NewReader(packets)); ; {
		next, err := reader.Next()
		switch {
		case errors.Is(err, io.EOF) && parts.payload != nil:
			return parts, nil
		case err != nil:
			return updateParts{}, fmt.Errorf("read OpenPGP packets: %w", err)
		case parts.payload == nil && next.Tag == tagKeyPacket:
			parts.keyPackets = append(parts.keyPackets, next)
		case parts.payload == nil && next.Tag == tagEncryptedData:
			parts.payload = next
		default:
			return updateParts{}, fmt.Errorf("it has an unexpected OpenPGP packet of type %d", next.Tag)
		}
	}
}

// openPayload returns the content of the payload whose digest is event.Message,
// and sets the flag Decrypted if the key of identity opened it.
func (i *Inspector) openPayload(event *history.Event, parts updateParts, identity *cert.Identity, decrypt bool) (*payload, error) {
	i.mutex.RLock()
	content := i.payloads[event.Message]
	i.mutex.RUnlock()
	if content != nil && !decrypt {
		return content, nil
	}
	sessionKey, err := findSessionKey(parts.keyPackets, identity)
	if err != nil {
		return nil, err
	}
	event.Flags |= history.Decrypted
	if content != nil && bytes.Equal(content.sessionKey, sessionKey.Key) {
		return content, nil
	}
	if content, err = decryptPayload(parts.payload, sessionKey); err != nil {
		return nil, err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.payloads) >= maxCachedPayloads {
		clear(i.payloads)
	}
	i.payloads[event.Message] = content
	return content, nil
}

// findLeak describes how an update identifies another recipient, or returns an
// empty string. allowed lists the address-like strings that it may contain.
func findLeak(parts updateParts, content *payload, allowed []string) string {
	if content.leak != "" {
		return content.leak
	}
	isForeign := func(found string) bool {
		// The reserved sender is no recipient. A forwarded update names two relays' senders.
		return !isUpdateSender(found) && !slices.ContainsFunc(allowed, func(own string) bool { return strings.EqualFold(own, found) })
	}
	found := slices.Concat(findAddresses(parts.cleartext), content.addresses)
	if index := slices.IndexFunc(found, isForeign); index >= 0 {
		return "it contains the address " + found[index]
	}
	if len(parts.keyPackets) > 1 && slices.ContainsFunc(parts.keyPackets, namesRecipient) {
		return "a key packet names its recipient's key"
	}
	return ""
}

// namesRecipient reports whether a key packet has a key ID or a fingerprint
// (RFC 9580, sections 5.1.1 and 5.1.2).
func namesRecipient(keyPacket *packet.OpaquePacket) bool {
	return !bytes.HasPrefix(keyPacket.Contents, []byte{3, 0, 0, 0, 0, 0, 0, 0, 0}) && !bytes.HasPrefix(keyPacket.Contents, []byte{6, 0})
}

// findAddresses returns each local@domain in text.
func findAddresses(text []byte) []string {
	isDelimiter := func(r rune) bool {
		isAlphanumeric := 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9'
		return !isAlphanumeric && !strings.ContainsRune("@.-_+", r)
	}
	var found []string
	for at := bytes.IndexByte(text, '@'); at >= 0; at = bytes.IndexByte(text, '@') {
		start := len(bytes.TrimRightFunc(text[:at], func(r rune) bool { return !isDelimiter(r) }))
		end := len(text)
		if length := bytes.IndexFunc(text[at:], isDelimiter); length >= 0 {
			end = at + length
		}
		if start < at && at < end-1 {
			found = append(found, string(text[start:end]))
		}
		text = text[end:]
	}
	return found
}
