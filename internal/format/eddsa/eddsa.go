// Package eddsa verifies Ed25519 signatures (RFC 8032) in half the CPU time of crypto/ed25519,
// and accepts the same ones; see journal/move-requests.md.
package eddsa

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

var verifyOptions = ed25519.Options{Verify: ed25519.VerifyOptionsStdLib}

// Verify reports whether the owner of publicKey has signed message. A key of a wrong length has signed nothing.
func Verify(publicKey, message, signature []byte) bool {
	return len(publicKey) == ed25519.PublicKeySize && ed25519.VerifyWithOptions(publicKey, message, signature, &verifyOptions)
}
