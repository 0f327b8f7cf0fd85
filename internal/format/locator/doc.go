// Package locator lets the holder of an old certificate find the current one.
//
// A certificate carries a [Locator]: the name of a signed record, the secret
// that decrypts it, and the relays that keep it. The owner calls [Derive] and
// [Owner.Seal]; a contact calls [Parse] and [Locator.Open]. The encoding of a
// Locator is wire format:
//
//	1 byte    format version, 1
//	32 bytes  the record's key, whose seed has the purpose "locator signing " + rotation ID
//	16 bytes  the start of the secret with the purpose "locator encryption " + rotation ID
//	the rest  the domains of the record relays, separated by commas
//
// The rotation ID is the ID of the last change with retires_locator, or else empty. The record holds
// the current certificate, encrypted under the SHA-256 of "vostok locator v1 " followed by the
// 16 bytes. Its sequence number is the version times 2^32, plus the time in Unix seconds.
//
// An invite link's parameter vl is a locator in unpadded base64url, with the rotation ID
// "invitation " + token. Its record holds only the current addresses, separated by commas. Once
// the account has removed an address, the device that made the link writes that record together
// with the locator record, for as long as the link is valid. A joiner reads it before each
// request for the inviter's key, and sends the request to the addresses of both the record and
// the link.
package locator
