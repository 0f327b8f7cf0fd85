package pgpmime

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	"github.com/ProtonMail/go-crypto/openpgp/s2k"
	gomessage "github.com/emersion/go-message"
	gomail "github.com/emersion/go-message/mail"
	"github.com/emersion/go-message/textproto"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgppacket"
)

// The work for one message is bounded, and grows no faster than its size.
const (
	maxGossipCount = MaxKeyPackets
	// maxExpansion is above the greatest ratio of Deflate, 1,032. Only BZip2 can
	// exceed it.
	maxExpansion = 1100
	// A message has cert.CertificateBudget, and one more unit for each
	// bytesPerBudgetUnit, up to maxBudget. Gossip needs under half of that.
	bytesPerBudgetUnit             = 48
	maxBudget          cert.Budget = 30_000
)

var (
	// ErrNoKeyPacket means that the message is not encrypted to the identity.
	ErrNoKeyPacket = errors.New("message has no key packet for this identity")
	// ErrUnreadableContent means that a message was decrypted, and that its content is
	// malformed or past a limit.
	ErrUnreadableContent = errors.New("decrypted message")
	// ErrTooLarge means that the content decompresses to more than the limit.
	ErrTooLarge = errors.New("decompressed size exceeds the limit")
)

// Kind says what a receiver may do with a message.
type Kind int

const (
	// KindChat is a message with a valid signature by Received.Sender.
	KindChat Kind = iota + 1
	// KindUpdate is a keyupdate or a read receipt. It is never shown; only its
	// certificate counts.
	KindUpdate
	// KindUnverified is any other message. Its signature is missing, invalid,
	// by an unknown, revoked or expired key, or meant for other recipients, so
	// anybody may have written it.
	KindUnverified
)

// Received is a decrypted message.
type Received struct {
	Kind Kind
	// Message is the inner content. It is empty for KindUpdate, and has only the
	// header fields for KindUnverified. If the inner header lacks From, MessageID
	// or Date, the outer one supplies it.
	Message
	// UnprotectedTo is from the outer header, if the inner one has no To. Any relay can alter it.
	UnprotectedTo []address.Address
	// Sender is the certificate that verified the signature, for KindChat only,
	// unless DecryptOptions.VerifiesReports is set.
	Sender *cert.Certificate
	// Certificate is the verified certificate from the Autocrypt header,
	// or nil. It is safe to merge for every Kind, being signed by its own key.
	Certificate *cert.Certificate
	// Report is the unparsed and unverified body, for KindUpdate only.
	Report []byte
	// KeyPacketCount is the number of key packets in the message.
	KeyPacketCount int
	// IsChat means that a chat program wrote the message, and not a mail program.
	IsChat bool
	// SignatureError is the reason for KindUnverified.
	SignatureError error

	signature      *packet.Signature
	announcedKeyID uint64
	keyPacketBytes int
}

// CheckSender fails if stored, which is Sender merged with what else is known of
// it, shows that the signing key was revoked or had expired. A stolen key's
// message would leave the revocation out. It does no cryptography.
func (r *Received) CheckSender(stored *cert.Certificate) error {
	_, err := stored.FindSigningKey(r.signature)
	return err
}

// GetSigningTime returns the creation time of the signature of a KindChat message. Unlike Date, it
// never comes from the outer header.
func (r *Received) GetSigningTime() time.Time { return r.signature.CreationTime.UTC() }

// GetIssuerKeyID returns the key ID in the signature that was verified, or else in the last one
// that was tried. It is 0 for an unsigned message.
func (r *Received) GetIssuerKeyID() uint64 {
	if r.signature == nil || r.signature.IssuerKeyId == nil {
		return 0
	}
	return *r.signature.IssuerKeyId
}

// DecryptOptions adjust [DecryptWithOptions].
type DecryptOptions struct {
	// Lookup may be nil. It is called only for a signed message whose Autocrypt
	// header does not hold the signing key.
	Lookup LookupFunc
	// MaxSize limits the decompressed content, in bytes. The default is
	// MaxMessageSize.
	MaxSize int
	// Passwords are tried on a message that is encrypted to a password.
	Passwords []string
	// VerifiesReports also sets Received.Sender for a KindUpdate with a valid signature.
	VerifiesReports bool
}

// Decrypt reads a chat message, a whole chunk or a slice. lookup may be nil.
// Every error is permanent: it depends on the arguments alone.
func Decrypt(identity *cert.Identity, raw []byte, lookup LookupFunc) (*Received, error) {
	return DecryptWithOptions(identity, raw, DecryptOptions{Lookup: lookup})
}

// DecryptWithOptions is the general form of Decrypt.
func DecryptWithOptions(identity *cert.Identity, raw []byte, options DecryptOptions) (received *Received, err error) {
	// A panic in a parser would recur at every fetch, and block all later mail.
	defer func() {
		if cause := recover(); cause != nil {
			received, err = nil, fmt.Errorf("malformed message: %v", cause)
		}
	}()
	envelope, err := parseEnvelope(raw)
	if err != nil {
		return nil, err
	}
	sessionKey := findSessionKey(identity, envelope.keyPackets)
	if sessionKey == nil {
		sessionKey = findPasswordKey(options.Passwords, envelope.keyPackets[0])
	}
	if sessionKey == nil {
		return nil, ErrNoKeyPacket
	}
	packets, err := decryptPayload(envelope.payload, sessionKey)
	if err != nil {
		return nil, fmt.Errorf("decrypt payload: %w", err)
	}
	search := signerSearch{
		signedContent: &signedContent{maxSize: min(cmp.Or(options.MaxSize, MaxMessageSize), maxExpansion*len(raw))},
		recipient:     identity.Fingerprint(),
		lookup:        options.Lookup,
		budget:        new(min(cert.CertificateBudget+cert.Budget(len(raw)/bytesPerBudgetUnit), maxBudget)),
	}
	if received, err = readPlaintext(packets, envelope.header, search, options.VerifiesReports); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadableContent, err)
	}
	received.KeyPacketCount, received.announcedKeyID = len(envelope.keyPackets), search.announcedKeyID
	for _, keyPacket := range envelope.keyPackets {
		received.keyPacketBytes += len(keyPacket.Raw)
	}
	return received, nil
}

// readEntity returns the signed MIME entity of packets, and the header of the
// multipart/signed around it, which is empty if there is none.
func (s *signedContent) readEntity(packets []byte) (header gomessage.Header, body []byte, wrapper textproto.Header, err error) {
	if err := s.readPackets(packets, true); err != nil {
		return header, nil, wrapper, err
	}
	if s.content == nil {
		return header, nil, wrapper, errors.New("no literal data packet")
	}
	header.Header, body, err = cutHeader(s.content, maxInnerHeaderSize)
	mediaType, parameters, _ := header.ContentType()
	if err != nil || mediaType != "multipart/signed" || len(s.signatures) > 0 {
		return header, body, wrapper, err
	}
	wrapper = header.Header
	if err = s.unwrapDetachedSignature(body, parameters["boundary"]); err == nil {
		header.Header, body, err = cutHeader(s.content, maxInnerHeaderSize)
	}
	return header, body, wrapper, err
}

func readPlaintext(packets []byte, outer textproto.Header, search signerSearch, verifiesReports bool) (*Received, error) {
	header, body, wrapper, err := search.readEntity(packets)
	if err != nil {
		return nil, err
	}
	if outer.Has(address.ReplacedMessageIDField) {
		outer.Set("Message-Id", outer.Get(address.ReplacedMessageIDField))
	}
	// Mail programs without header protection leave these fields outside.
	for _, name := range []string{"From", "Message-Id", "Date", "Autocrypt"} {
		if value := cmp.Or(wrapper.Get(name), outer.Get(name)); value != "" && !header.Has(name) {
			header.Set(name, value)
		}
	}
	received := &Received{Kind: KindUnverified, IsChat: header.Has("Chat-Version")}
	var certificateError error
	if values := header.Values("Autocrypt"); len(values) > 0 {
		var carried Gossip
		carried, certificateError = parseKeyHeader(values[len(values)-1], search.budget)
		received.Certificate, search.carried = carried.Certificate, carried.Certificate
	}
	if mediaType, _, _ := header.ContentType(); mediaType == "multipart/report" {
		if certificateError != nil {
			return nil, fmt.Errorf("update has an unusable Autocrypt header: %w", certificateError)
		}
		if received.Kind, received.Report = KindUpdate, body; verifiesReports {
			received.Sender, received.signature, _ = search.findSigner() // A report need not be signed.
		}
		return received, nil
	}

	received.readHeader(gomail.Header{Header: header})
	if !header.Has("To") {
		received.UnprotectedTo = readRecipients(gomail.Header{Header: gomessage.Header{Header: outer}})
	}
	if received.Sender, received.signature, received.SignatureError = search.findSigner(); received.SignatureError != nil {
		return received, nil //nolint:nilerr // Its certificate is still of use.
	}
	received.Kind, received.Gossip = KindChat, readGossip(header, search.budget)
	return received, received.readBody(header, body)
}

func readGossip(header gomessage.Header, budget *cert.Budget) []Gossip {
	var result []Gossip
	values := header.Values("Autocrypt-Gossip")
	for _, value := range values[:min(len(values), maxGossipCount)] {
		if gossip, err := parseKeyHeader(value, budget); err == nil {
			result = append(result, gossip)
		}
	}
	return result
}

// findPasswordKey accepts only the form that EncryptWithPassword and Delta Chat
// write: version 6 with a salted password. The sender would choose the cost of
// any stretching.
func findPasswordKey(passwords []string, keyPacket pgppacket.Packet) *packet.EncryptedKey {
	const s2kTypeOffset = 5 // RFC 9580, section 5.3.2.
	body := keyPacket.Body
	if keyPacket.Tag != pgppacket.TagSymmetricEncryptedKey || len(body) <= s2kTypeOffset || body[0] != 6 || s2k.Mode(body[s2kTypeOffset]) != s2k.SaltedS2K {
		return nil
	}
	decoded, err := keyPacket.Decode()
	encrypted, isKey := decoded.(*packet.SymmetricKeyEncrypted)
	if err != nil || !isKey {
		return nil
	}
	for _, password := range passwords {
		if key, cipher, err := encrypted.Decrypt([]byte(password)); err == nil {
			return &packet.EncryptedKey{Version: 6, CipherFunc: cipher, Key: key}
		}
	}
	return nil
}

// findSessionKey tries each key packet. One that names another key fails
// without a key operation.
func findSessionKey(identity *cert.Identity, keyPackets []pgppacket.Packet) *packet.EncryptedKey {
	for _, keyPacket := range keyPackets {
		if keyPacket.Tag != pgppacket.TagPublicKeyEncryptedKey {
			continue
		}
		decoded, err := keyPacket.Decode()
		if key, isKey := decoded.(*packet.EncryptedKey); err == nil && isKey && key.Decrypt(identity.DecryptionKey(), nil) == nil {
			return key
		}
	}
	return nil
}

// decryptPayload returns plaintext only after its integrity has been verified.
func decryptPayload(payload pgppacket.Packet, sessionKey *packet.EncryptedKey) ([]byte, error) {
	decoded, err := payload.Decode()
	if err != nil {
		return nil, err
	}
	encrypted, isEncrypted := decoded.(*packet.SymmetricallyEncrypted)
	if !isEncrypted || (encrypted.Version == 2) != (sessionKey.Version == 6) {
		return nil, fmt.Errorf("key packet version %d does not match the encrypted data packet", sessionKey.Version)
	}
	reader, err := encrypted.Decrypt(sessionKey.CipherFunc, sessionKey.Key)
	if err != nil {
		return nil, err
	}
	output := bytes.NewBuffer(make([]byte, 0, len(payload.Body)+bytes.MinRead))
	if _, err := output.ReadFrom(reader); err != nil {
		return nil, err
	}
	if err := reader.Close(); err != nil {
		return nil, err
	}
	return output.Bytes(), nil
}
