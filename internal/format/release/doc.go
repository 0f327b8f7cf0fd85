// Package release defines the two records through which the holders of an
// account's updates coordinate, and the tags that name addresses in them.
//
// Devices sign the [Release] record, which names the newest version. The holders
// of one version sign its [Progress] record, which is both their lease and the
// evidence of deliveries. The encodings are wire format.
//
// # Records
//
// The content of both is the byte 1, the size of the tags (4 bytes), a fixed field, the tags in
// ascending order, and an optional extension, padded with zeros to a power of two.
//
// An account has one release record. Its fixed field is the key of the newest version's
// progress record. Its tags are those to skip: blocked contacts, and addresses that a contact
// has left. Its sequence number is the version times 2^32, plus a revision. It has this
// extension; a reader that does not know the extension's version ignores it, and takes all
// versions for one burst.
//
//	1 byte         version of the extension, 1
//	4 bytes        due time of the newest version, in Unix seconds
//	1 byte         number of earlier versions, at most 16
//	40 bytes each  version (4), key of its progress record (32), due time (4)
//	1 bit per tag  lowest first; set for a former address to which other holders may still send
//
// Each version has one progress record. Its fixed field has 8 bytes: the upload's nonce in a
// claim, and zero in a report. Its tags are the delivered ones. Its sequence number is the
// highest that was read, plus 1. The extension of a report is the byte 1, a size (4 bytes), and
// the unconfirmed tags: those of batches without a reply.
//
// # Keys
//
// All keys derive from the account's secret (package cert), with these purposes:
//
//	"release signing " + rotation ID         seed of the release record's key
//	"release encryption " + rotation ID      encrypts both records
//	"release tags " + rotation ID            HMAC-SHA-256 key of the tags
//	"progress signing " + decimal version    seed of a progress record's key
//	"update session " + hexadecimal key ID   its first 16 bytes are the key of a group of recipients
//
// All holders get the set of a version under one key ID, and later recipients under random
// ones. The rotation ID is the ID of the last change that hides the list and is over 30 days older
// than the current burst, or else empty. For 30 days after it changes, the release record of the
// former ID gets each new version with the greatest due time, and skips all contacts.
//
// # Tags
//
// A tag is the first five bytes of the HMAC of a contact's fingerprint, a space and one
// address, so no contact can stand in for another by listing their address.
//
// An address is delivered under its delivery tag. That is the tag itself or, with a counter n >
// 0, the first five bytes of the SHA-256 of the tag and n (4 bytes). Skipped tags have no
// counter. A repeat raises the counter by 256; all devices compute the same value, so holders
// send it once. A reopening raises it by 1: it happens if a contact still writes only to
// removed addresses after 20 days, by when a stock relay has deleted the update, or after 30
// minutes if the locator is retired.
//
// The delivery ID derives from the version and the delivery tag without repeats. It differs
// between a contact's addresses, so a holder cannot pair them.
package release
