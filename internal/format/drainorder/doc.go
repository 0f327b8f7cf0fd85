// Package drainorder is the format of the signed state of an address.
//
// A device that cannot reach its old relay puts the field from [FormatField] in
// a mail to the old address. Its new relay then retries the delivery, and can
// neither alter the order nor log in with it. After the drain, a device posts the result
// of [SignRetirement]. The old relay uses [Parse] or [Decode], and [Order.Verify].
//
// The header field is Vostok-Drain-Order, in an outer header of at most 16 KiB. Its value is
// the folded base64 of the byte 1, the signature and the content. A posted order has the same
// bytes.
//
// The content is JSON with address (the old one), the fields of PUT /drain, and retired. The
// signature is Ed25519, over "vostok drain order v1", a zero byte and the content.
//
// The Ed25519 seed is the HMAC-SHA-256, keyed with the old password, of
// "vostok drain order v1", a zero byte and the old address. A relay stores the public key when
// it creates an account with a generated password. Its proof is the HMAC-SHA-256 of the posted
// bytes, keyed with that public key, which is published nowhere.
package drainorder
