// Package mailauth signs and verifies mail with DKIM (RFC 6376).
//
// The policy is that of chatmail relays: a message is authentic only if it has
// exactly one From address and a valid signature whose domain equals the
// domain of that address. Start with ParseHeader, then Signer.Sign or Verify.
package mailauth

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/emersion/go-msgauth/dkim"

	"example.org/vostok/internal/relay/counter"
)

// DefaultSelector is the DKIM selector of a new relay.
const DefaultSelector = "vostok"

// keyBits is the RSA modulus size.
const keyBits = 2048

var signatureCount = counter.New("dkim_signatures", "DKIM signatures that the relay has made.")

// selectorPattern leaves room in a DNS label for ed25519SelectorSuffix.
var selectorPattern = regexp.MustCompile(`^([A-Za-z0-9_][A-Za-z0-9_-]{0,62}\.)*[A-Za-z0-9_][A-Za-z0-9_-]{0,54}$`)

// CheckSelector returns an error unless selector can start a DNS name (RFC 6376 section 3.1).
func CheckSelector(selector string) error {
	if !selectorPattern.MatchString(selector) {
		return fmt.Errorf("%q is no DKIM selector, expected labels of up to 55 letters, digits, '-' and '_', with dots between them", selector)
	}
	return nil
}

// GenerateKey returns a new signing key as a PEM-encoded PKCS #8 block.
func GenerateKey() ([]byte, error) {
	key, err := rsa.GenerateKey(rand.Reader, keyBits)
	if err != nil {
		return nil, fmt.Errorf("generate DKIM key: %w", err)
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode DKIM key: %w", err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), nil
}

// Signer signs mail for one domain. It is safe for concurrent use.
type Signer struct {
	options   dkim.SignOptions
	keyType   string
	publicKey []byte
	issuerKey []byte
	// ed25519 is nil in the signer that it points to.
	ed25519 *Signer
}

// NewSigner returns a Signer for keyPEM, an RSA or Ed25519 key in PKCS #8.
func NewSigner(domain, selector string, keyPEM []byte) (*Signer, error) {
	block, _ := pem.Decode(keyPEM)
	if block == nil {
		return nil, errors.New("DKIM key contains no PEM block")
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("parse DKIM key as PKCS #8: %w", err)
	}
	signer := &Signer{}
	var secret []byte
	switch key := parsed.(type) {
	case *rsa.PrivateKey:
		signer.keyType, secret = "rsa", key.D.Bytes()
		if signer.publicKey, err = x509.MarshalPKIXPublicKey(&key.PublicKey); err != nil {
			return nil, fmt.Errorf("encode DKIM public key: %w", err)
		}
	case ed25519.PrivateKey:
		signer.keyType, secret, signer.publicKey = "ed25519", key.Seed(), key.Public().(ed25519.PublicKey)
	default:
		return nil, fmt.Errorf("DKIM key has type %T, expected an RSA or Ed25519 key", parsed)
	}
	signer.options = dkim.SignOptions{
		Domain:                 domain,
		Selector:               selector,
		Signer:                 parsed.(crypto.Signer),
		HeaderCanonicalization: dkim.CanonicalizationRelaxed,
		BodyCanonicalization:   dkim.CanonicalizationSimple,
		// From is listed twice, so that adding a second From field
		// invalidates the signature (RFC 6376 section 5.4.2).
		HeaderKeys: []string{
			"From", "From", "To", "Subject", "Date", "Message-ID",
			"MIME-Version", "Content-Type", "Autocrypt",
		},
	}
	if signer.issuerKey, err = hkdf.Key(sha256.New, secret, nil, "vostok issued credentials", sha256.Size); err != nil {
		return nil, err
	}
	signer.ed25519, err = signer.deriveEd25519Signer(secret)
	return signer, err
}

// GetIssuerKey returns the secret for the credentials that the relay issues. It derives
// from the DKIM key, which every backup and every node has.
func (s *Signer) GetIssuerKey() []byte { return s.issuerKey }

// GetRecord returns the DNS TXT record that publishes the key.
func (s *Signer) GetRecord() (name, value string) {
	return s.options.Selector + "._domainkey." + s.options.Domain,
		"v=DKIM1; k=" + s.keyType + "; p=" + base64.StdEncoding.EncodeToString(s.publicKey)
}

// Sign returns the DKIM-Signature field to prepend to message, with its final
// CRLF. It returns "" for a message whose From address is in another domain:
// such a message is being forwarded, and only its author's signature counts.
func (s *Signer) Sign(message []byte) (string, error) {
	header, err := ParseHeader(message)
	if err != nil {
		return "", err
	}
	return s.SignParsed(header)
}

// SignParsed is Sign for the message that header was read from.
func (s *Signer) SignParsed(header Header) (string, error) {
	if header.From.Domain() != s.options.Domain {
		return "", nil
	}
	signer, err := dkim.NewSigner(&s.options)
	if err != nil {
		return "", fmt.Errorf("sign message: %w", err)
	}
	signatureCount.Add(1)
	message := io.MultiReader(bytes.NewReader(header.section), header.openBody(header.body.Size()))
	_, writeErr := io.Copy(signer, message)
	if err := errors.Join(writeErr, signer.Close()); err != nil {
		return "", fmt.Errorf("sign message: %w", err)
	}
	return signer.Signature(), nil
}
