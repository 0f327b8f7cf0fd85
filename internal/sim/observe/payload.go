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

	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/sim/history"
)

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

// readPlaintext returns the body of the one literal packet in the payload. A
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
	packets := bytes.NewReader(decrypted)
	inner, err := packet.Read(packets)
	if err != nil {
		return nil, err
	}
	literal, ok := inner.(*packet.LiteralData)
	if !ok {
		return nil, fmt.Errorf("it starts with a %T, expected literal data", inner)
	}
	plaintext, err := io.ReadAll(literal.Body)
	if err == nil && packets.Len() > 0 {
		err = fmt.Errorf("%d bytes follow the literal data", packets.Len())
	}
	return plaintext, err
}
