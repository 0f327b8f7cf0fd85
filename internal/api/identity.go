package api

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"net/http"

	"example.org/vostok/internal/format/eddsa"
)

// QueryChallenge is the query parameter of GET PathInfo that asks for Info.IdentityProof.
const QueryChallenge = "challenge"

// FormatIdentityStatement returns the bytes that Info.IdentityProof signs.
func FormatIdentityStatement(domain, challenge string) []byte {
	return []byte("vostok relay identity v1\x00" + domain + "\x00" + challenge)
}

// ComputeIdentityPin returns the digest under which devices remember i.IdentityKey, or "" if the relay has no valid key.
func (i Info) ComputeIdentityPin() string {
	if len(i.IdentityKey) != ed25519.PublicKeySize {
		return ""
	}
	digest := sha256.Sum256(i.IdentityKey)
	return hex.EncodeToString(digest[:16])
}

// CheckIdentity reports whether the relay at domain proves that it has the key of pin. It sends no login.
func (c *Client) CheckIdentity(ctx context.Context, domain, pin string) (isProved bool, _ error) {
	var info Info
	challenge := rand.Text()
	err := c.send(ctx, request{domain: domain, method: http.MethodGet, path: PathInfo + "?" + QueryChallenge + "=" + challenge}, &info)
	return err == nil && info.ProvesIdentity(domain, pin, challenge), err
}

// ProvesIdentity reports whether i.IdentityKey has the digest pin, and has signed challenge for domain.
func (i Info) ProvesIdentity(domain, pin, challenge string) bool {
	return i.ComputeIdentityPin() == pin && eddsa.Verify(i.IdentityKey, FormatIdentityStatement(domain, challenge), i.IdentityProof)
}
