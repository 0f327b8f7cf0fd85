// Package vcard reads and writes contacts as vCards with an OpenPGP key, in the
// form that Delta Chat shares (RFC 6350) and that address books save (RFC 2426).
//
// It writes version 4 with EMAIL, FN, KEY and REV. It reads versions 2.1, 3 and 4, in UTF-8, in
// UTF-16 with a byte-order mark, or in a declared CHARSET. KEY can be a data URI, base64 or
// armored, but not a link. The most preferred usable KEY counts, with the EMAIL in its User ID
// or else the most preferred one. A signed relay list overrides EMAIL. A nested AGENT card is
// ignored.
//
// An unusable card is reported, and the others are imported. A file with one key or revocation
// certificate counts as a card. A file has at most 256 MiB and 100,000 cards.
package vcard
