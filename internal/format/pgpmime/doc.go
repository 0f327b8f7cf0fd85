// Package pgpmime reads and writes the encrypted mail format of chatmail:
// PGP/MIME (RFC 3156) with protected headers and Autocrypt.
//
// Clients use [Encrypt] and [Decrypt]. Relays use [CheckEncrypted] and
// [Envelope], which need no keys. The output passes the encryption filter of
// stock chatmail relays, and Delta Chat reads it.
//
// # Envelope
//
// Chat and updates are multipart/encrypted, with these header fields; only chat has the last:
//
//	To: "hidden-recipients": ;
//	Subject: [...]
//	Chat-Version: 1.0
//
// The armor holds anonymous key packets (PKESK) and one AES-128 SEIPD packet, the payload (RFC
// 9580). If all recipients advertise SEIPD v2, these are version 6 and v2 with OCB; otherwise
// version 3 and v1. Relays accept only this structure, with SKESK, marker and final padding
// packets allowed.
//
// # Chat messages
//
// The payload is a signed, uncompressed literal packet. The signature names the recipients, so
// none can re-encrypt the message as if it were written to a third party. The MIME entity
// inside has the real header, with the sender's certificate in Autocrypt and other members' in
// Autocrypt-Gossip.
//
// Like Delta Chat, Vostok escapes a leading "--" with U+200B and a leading ">" with an empty
// line, and separates footers, quotes and forwarding marks from the text. Delta Chat shows
// several empty lines as one. From mail programs, Vostok also reads an inner multipart/signed,
// compression, an outer Autocrypt field, format=flowed and any character set. Files keep their
// bytes. An HTML part becomes the file message.html, unless a mail program offers it as the
// alternative of a text that is not blank.
//
// A multipart/report is an update or a read receipt, and only its certificate is merged. A
// message that is validly signed by its Autocrypt key or by a contact is chat, and its gossip
// is merged. Nothing else is shown, including mail with a SHA-1 signature or a signature for
// other recipients.
//
// # Limits
//
//   - A message has at most 50 MiB and 2,000 key packets. Decompressed, it also has at most
//     1,100 times its size.
//   - Its signatures may cost as much as 2,000 Ed25519 verifications, plus one per 48 bytes, up
//     to 30,000.
//   - It has at most 200 MIME parts in 10 levels. The inner header has at most 4 MiB, any other
//     256 KiB, and each at most 3,000 fields.
//   - A Message-ID over 900 bytes is replaced with its SHA-256. A Date outside the years 1900
//     to 9000 counts as missing.
//   - A text that expands past both 16 times its mail and 32 KiB becomes the file message.txt.
//
// A device skips mail that is past a limit, damaged or undecryptable, with a warning. If it was
// decrypted but cannot be parsed or stored, the profile keeps it (the newest 500, up to 64
// MiB). A failure of the disk skips nothing. A sender obeys the same limits: it omits the
// gossip that does not fit, largest first, and otherwise reports the message as failed.
package pgpmime
