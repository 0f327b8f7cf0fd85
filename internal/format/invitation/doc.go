// Package invitation reads and writes the invite links of Delta Chat's SecureJoin
// protocol, which are also the content of its QR codes.
//
// A link has one of these forms:
//
//	https://i.delta.chat/#FINGERPRINT&v=3&i=…&s=TOKEN&a=ADDRESS&n=NAME
//	openpgp4fpr:FINGERPRINT#…
//
// The parameter r adds addresses, and x and g are a group's ID and name. Vostok adds vl, which
// names the record with the inviter's current addresses; see package locator. Package chat has
// the handshake.
package invitation
