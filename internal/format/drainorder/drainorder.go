// Package drainorder is the format of a drain request that travels as mail.
//
// A device that cannot reach its old relay puts the field from [FormatField] in
// a mail to the old address. Its new relay then retries the delivery, and can
// neither alter the order nor log in with it. The old relay uses [Parse] and
// [Order.Verify]. docs/protocol.md is the specification.
package drainorder

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"net/mail"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

const (
	fieldName     = "Vostok-Drain-Order"
	formatVersion = 1
	// signatureContext precedes both the address that a key is derived from and
	// the content that it signs.
	signatureContext = "vostok drain order v1\x00"
	lineLength       = 76
	// maxHeaderBytes bounds the search for the field.
	maxHeaderBytes = 16 << 10
)

// Order asks the relay of Address to act as on a PUT of DrainRequest.
type Order struct {
	Address address.Address `json:"address"`
	api.DrainRequest

	content, signature []byte
}

func derivePrivateKey(login api.Credentials) ed25519.PrivateKey {
	mac := hmac.New(sha256.New, []byte(login.Password))
	mac.Write([]byte(signatureContext + login.Address.String()))
	return ed25519.NewKeyFromSeed(mac.Sum(nil))
}

// DerivePublicKey returns the key that verifies the orders of login. Like a fast
// hash, it allows guessing, so it must be stored only for a generated password.
func DerivePublicKey(login api.Credentials) ed25519.PublicKey {
	return derivePrivateKey(login).Public().(ed25519.PublicKey)
}

// FormatField returns the signed header field, with its final CRLF.
func FormatField(login api.Credentials, request api.DrainRequest) ([]byte, error) {
	content, err := json.Marshal(Order{Address: login.Address, DrainRequest: request})
	if err != nil {
		return nil, err
	}
	signature := ed25519.Sign(derivePrivateKey(login), append([]byte(signatureContext), content...))
	field := []byte(fieldName + ":")
	for line := range slices.Chunk(base64.StdEncoding.AppendEncode(nil, slices.Concat([]byte{formatVersion}, signature, content)), lineLength) {
		field = slices.Concat(field, []byte(" "), line, []byte("\r\n"))
	}
	return field, nil
}

// HasField reports whether the header of message has the field of an order.
func HasField(message []byte) bool {
	header, _, isComplete := bytes.Cut(message[:min(len(message), maxHeaderBytes)], []byte("\r\n\r\n"))
	return isComplete && (bytes.HasPrefix(header, []byte(fieldName+":")) || bytes.Contains(header, []byte("\n"+fieldName+":")))
}

// Parse returns the unverified order in the header of message. found is false
// if there is none, or if it is malformed or has another format version.
func Parse(message []byte) (order Order, found bool) {
	if !HasField(message) {
		return Order{}, false
	}
	parsed, err := mail.ReadMessage(bytes.NewReader(message))
	if err != nil {
		return Order{}, false
	}
	value, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(parsed.Header.Get(fieldName)), ""))
	if err != nil || len(value) <= ed25519.SignatureSize || value[0] != formatVersion {
		return Order{}, false
	}
	order.signature, order.content = value[1:1+ed25519.SignatureSize], value[1+ed25519.SignatureSize:]
	if json.Unmarshal(order.content, &order) != nil || order.Validate() != nil {
		return Order{}, false
	}
	return order, true
}

// Verify reports whether the order from Parse is signed by key, which may be empty.
func (o Order) Verify(key ed25519.PublicKey) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, append([]byte(signatureContext), o.content...), o.signature)
}
