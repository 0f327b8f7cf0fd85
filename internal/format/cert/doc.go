// Package cert implements OpenPGP certificates that carry a signed relay list.
//
// An [Identity] is an account's secret; [Identity.Certify] signs a [RelayList]
// into a [Certificate]. [Parse] verifies a certificate from any source, and
// [Merge] is the only way in which a stored certificate changes.
//
// The relay list is the notation relays@chatmail.at in the direct key
// signature, as in Delta Chat, and its version is that signature's creation
// time. Verification never consults a clock, so two receivers with the same
// input always store the same list.
//
// # Packets
//
//   - The primary key is version 4, Ed25519, and dated 00:00 UTC of the previous day.
//   - The direct key signature uses SHA-256 without a salt, so that all devices produce the
//     same bytes. It advertises SEIPD v1 and v2.
//   - Its notation relays@chatmail.at has one to five addresses, comma-separated, newest first.
//   - Its optional notation locator@vostok.example.org has at most 1,024 bytes; see package
//     locator.
//   - Its optional notation id@vostok.example.org has the byte 1, a byte of flags, and an
//     8-byte salt unless that is 0.
//   - The User ID is "Vostok", because GnuPG needs one.
//   - The subkey is Curve25519 ECDH.
//
// Bit i of the flags, lowest first, says that the relay of address i answers delivery queries.
// Bit 7 forbids gossip: the owner has retired their locator, and members of a group pass on
// neither this certificate nor its addresses. The salt enters the IDs of deliveries to the
// owner, and each change that hides the list replaces it.
//
// An account's secret is the byte 1, the key's creation time (4 bytes, big-endian) and a
// 32-byte seed. Each key is the HMAC-SHA-256, under the seed, of "vostok identity v1 " followed
// by a label: "openpgp signing key", "openpgp decryption key", or "secret " and a purpose.
//
// # Reading and merging
//
// Key versions 4 and 6 are read, except DSA, ElGamal and RSA below 2,048 bits. A certificate
// keeps the newest valid self-signature of each kind, the strictest revocation, one User ID,
// the eight newest revocations of others, and up to 48 subkeys.
//
// Only a validly signed, non-empty list with a greater version replaces the stored one, and its
// first five distinct valid entries count.
//
// Chat is encrypted to the newest key that is neither revoked nor expired. An update, which may
// stay unread for years, is encrypted to the unrevoked key that expires last. A signature
// verifies if its key had not expired at signing. A revocation voids all signatures of a key,
// or only later ones if its reason is "superseded" or "retired".
//
// # Limits
//
// A certificate has at most 256 KiB, 100 self-signatures, and 4,096 bytes per key. A signature
// or User ID over 32 KiB is ignored. A merge past 256 KiB drops the largest subkeys. One file
// may cost as much as 2,000 Ed25519 verifications.
package cert
