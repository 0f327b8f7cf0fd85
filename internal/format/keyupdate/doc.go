// Package keyupdate builds the messages that announce a relay list.
//
// [SelectEligible] picks the recipients. [BuildChunks] encrypts one
// [SessionKey] to each of their addresses, and [BuildPayloads] encrypts the
// certificate under that key. The two are independent, so a later change
// replaces the payloads alone. A relay calls [Assemble] to join any subset of a
// chunk's key packets with the payload into a message that Delta Chat accepts.
//
// The package does no I/O; callers supply time and randomness.
//
// # Format
//
// An update comes from keyupdate@ at the holder's domain. It is unsigned, since its certificate
// is signed. The payload is a multipart/report disposition notification. Its Autocrypt field
// has the outer From as addr, and the certificate without the User ID. The literal packet is
// compressed with ZIP, and spaces pad the result to 896 bytes plus a multiple of 256. Five
// addresses on typical domains need no more than the first size. A payload has at most 8 KiB,
// and a key packet 2,200 bytes.
//
// A group of recipients has one 16-byte key, which package release derives. The session key for
// SEIPD version n is the first 16 bytes of the HMAC-SHA-256, under that key, of
// "vostok keyupdate v1 seipd " and the digit n. Each holder gets its own payload, and the same
// key packets.
//
// # Terms
//
//   - An eligible contact is not blocked, was seen within 1,096 days, and is among the 5,000
//     most recent. Unusable keys are skipped.
//   - A chunk is the key packets of up to 200 random contacts, one per address. Contacts who
//     support SEIPD v2 fill up the v1 chunks, so N contacts need ceil(N/200) chunks.
//   - A slice is the payload with one recipient's key packet.
package keyupdate
