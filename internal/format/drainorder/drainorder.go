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
	"example.org/vostok/internal/format/eddsa"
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

// Order asks the relay of Address to act as on a PUT of DrainRequest, or to retire the address.
type Order struct {
	Address address.Address `json:"address"`
	api.DrainRequest
	// IsRetired leaves only the Version of DrainRequest in use.
	IsRetired bool `json:"retired,omitempty"`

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

func signOrder(login api.Credentials, order Order) ([]byte, error) {
	order.Address = login.Address
	content, err := json.Marshal(order)
	if err != nil {
		return nil, err
	}
	signature := ed25519.Sign(derivePrivateKey(login), append([]byte(signatureContext), content...))
	return slices.Concat([]byte{formatVersion}, signature, content), nil
}

// SignRetirement returns the order that retires the address of login as of the list version.
func SignRetirement(login api.Credentials, version uint32) ([]byte, error) {
	return signOrder(login, Order{DrainRequest: api.DrainRequest{Version: version}, IsRetired: true})
}

// FormatField returns the signed header field, with its final CRLF.
func FormatField(login api.Credentials, request api.DrainRequest) ([]byte, error) {
	signed, err := signOrder(login, Order{DrainRequest: request})
	if err != nil {
		return nil, err
	}
	field := []byte(fieldName + ":")
	for line := range slices.Chunk(base64.StdEncoding.AppendEncode(nil, signed), lineLength) {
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
	if err != nil {
		return Order{}, false
	}
	return Decode(value)
}

// Decode returns the unverified order in value. isValid is false if it is malformed or has another format version.
func Decode(value []byte) (order Order, isValid bool) {
	if len(value) <= ed25519.SignatureSize || value[0] != formatVersion {
		return Order{}, false
	}
	order.signature, order.content = value[1:1+ed25519.SignatureSize], value[1+ed25519.SignatureSize:]
	if json.Unmarshal(order.content, &order) != nil || order.Validate() != nil {
		return Order{}, false
	}
	return order, true
}

// Verify reports whether the order from Parse or Decode is signed by key, which may be empty.
func (o Order) Verify(key ed25519.PublicKey) bool {
	return eddsa.Verify(key, append([]byte(signatureContext), o.content...), o.signature)
}

// ComputeProof returns the answer to the order signed that only a holder of key can give. The key is
// published nowhere, and cannot be recovered from a signature.
func ComputeProof(key ed25519.PublicKey, signed []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(signed)
	return mac.Sum(nil)
}
