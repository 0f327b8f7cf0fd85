package observe

import (
	"bytes"
	"compress/flate"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/mail"
	"slices"
	"strings"

	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/sim/history"
)

// tagCompressedData is the packet type of RFC 9580, section 5.6.
const tagCompressedData = 8

// payload is what the encrypted part of an update contains.
type payload struct {
	sessionKey  []byte
	fingerprint cert.Fingerprint
	version     uint32
	list        uint64
	// addresses holds the addresses in the plaintext, except the mover's.
	addresses []string
	// leak describes foreign key material in the plaintext.
	leak string
}

// findSessionKey tries the key of identity on each key packet.
func findSessionKey(keyPackets []*packet.OpaquePacket, identity *cert.Identity) (*packet.EncryptedKey, error) {
	key := identity.DecryptionKey()
	for _, opaque := range keyPackets {
		parsed, _ := opaque.Parse() // Another recipient's packet may be of an unknown algorithm.
		if encrypted, ok := parsed.(*packet.EncryptedKey); ok && encrypted.Algo == key.PubKeyAlgo && encrypted.Decrypt(key, nil) == nil {
			return encrypted, nil
		}
	}
	return nil, fmt.Errorf("none of its %d key packets is for the recipient's key", len(keyPackets))
}

func decryptPayload(opaque *packet.OpaquePacket, sessionKey *packet.EncryptedKey) (*payload, error) {
	plaintext, err := readPlaintext(opaque, sessionKey)
	if err != nil {
		return nil, fmt.Errorf("decrypt payload: %w", err)
	}
	message, err := mail.ReadMessage(bytes.NewReader(plaintext))
	if err != nil {
		return nil, fmt.Errorf("parse plaintext: %w", err)
	}
	_, keyData, _ := strings.Cut(message.Header.Get("Autocrypt"), "keydata=")
	encoded, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(keyData), ""))
	if err != nil {
		return nil, fmt.Errorf("decode Autocrypt header: %w", err)
	}
	certificate, err := cert.Parse(encoded)
	if err != nil {
		return nil, fmt.Errorf("verify Autocrypt header: %w", err)
	}
	list := certificate.RelayList()
	content := &payload{
		sessionKey: sessionKey.Key, fingerprint: certificate.Fingerprint(),
		version: list.Version, list: history.DigestList(list.Addresses),
		addresses: slices.DeleteFunc(findAddresses(plaintext), func(found string) bool {
			return slices.Contains(list.Addresses, address.Address(found))
		}),
	}
	if count := bytes.Count(plaintext, []byte("keydata=")); count > 1 {
		content.leak = fmt.Sprintf("its plaintext carries %d certificates", count)
	}
	return content, nil
}

// readPlaintext returns the body of the one literal packet in the payload, which may be compressed. A
// signature would be refused here: it can list the intended recipients.
func readPlaintext(opaque *packet.OpaquePacket, sessionKey *packet.EncryptedKey) ([]byte, error) {
	parsed, err := opaque.Parse()
	if err != nil {
		return nil, err
	}
	encrypted, ok := parsed.(*packet.SymmetricallyEncrypted)
	if !ok {
		return nil, errors.New("not an encrypted data packet")
	}
	reader, err := encrypted.Decrypt(sessionKey.CipherFunc, sessionKey.Key)
	if err != nil {
		return nil, err
	}
	decrypted, err := io.ReadAll(reader)
	if err := errors.Join(err, reader.Close()); err != nil {
		return nil, err
	}
	return readLiteral(decrypted, true)
}

// readLiteral fails if encoded has any byte outside the literal packet and its compression.
func readLiteral(encoded []byte, allowsCompression bool) ([]byte, error) {
	packets := bytes.NewReader(encoded)
	opaque, err := packet.NewOpaqueReader(packets).Next()
	if err != nil {
		return nil, err
	} else if packets.Len() > 0 {
		return nil, fmt.Errorf("%d bytes follow the packet of type %d", packets.Len(), opaque.Tag)
	}
	if allowsCompression && opaque.Tag == tagCompressedData && bytes.HasPrefix(opaque.Contents, []byte{byte(packet.CompressionZIP)}) {
		deflated := bytes.NewReader(opaque.Contents[1:]) // flate does not read ahead from an io.ByteReader.
		inflated, err := io.ReadAll(flate.NewReader(deflated))
		if err != nil {
			return nil, err
		} else if deflated.Len() > 0 {
			return nil, fmt.Errorf("%d bytes follow the compressed data", deflated.Len())
		}
		return readLiteral(inflated, false)
	}
	inner, err := opaque.Parse()
	if err != nil {
		return nil, err
	}
	literal, ok := inner.(*packet.LiteralData)
	if !ok {
		return nil, fmt.Errorf("it has a %T, expected literal data", inner)
	}
	return io.ReadAll(literal.Body)
}
