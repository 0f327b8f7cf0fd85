// Package record defines signed records: small encrypted values that relays
// store under an Ed25519 public key and can neither read nor forge.
//
// A writer derives a [Signer] from a secret and calls [Signer.Seal]. A relay
// calls [Record.Verify], and a reader [Record.Open]. The signed message and the
// ciphertext layout are wire format.
//
// A record's key is written in unpadded base64url. Its fields are:
//
//   - sequence: at least 1.
//   - ciphertext: the byte 1, a 24-byte nonce, and the XChaCha20-Poly1305 encryption of the
//     content, with the record's key as associated data. The content is padded with 0x80 and
//     zeros to a multiple of 256 bytes.
//   - signature: over "vostok record v1", a zero byte, the sequence (8 bytes, big-endian), and
//     the SHA-256 of the ciphertext.
package record
