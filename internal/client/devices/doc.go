// Package devices links and unlinks the devices of an account.
//
// A link file is an unencrypted copy of the profile that only its owner can read. An export
// replaces an earlier link file, but no other file, and an import refuses a truncated one. Each
// import makes a separate device. An account has at most 16 devices, and a relay has room for
// 32.
//
// A backup is the line "vostok profile backup 1" and a binary OpenPGP message (Argon2, AES-256
// in OCB mode) that holds the profile's SQLite database. A restored device sends the messages
// that were queued in the backup, unless a device has cancelled them and synced since.
//
// A copy of a profile directory becomes a separate device once its relay shows that another
// copy has fetched mail. A directory that replaces its original stays one device. Stock relays
// reveal no copy. If devices remove each other and none is left, the first to notice stays
// linked.
//
// Data reaches the user's other devices in these ways:
//
//   - Incoming messages and updates: through the mailboxes, which keep mail until every device
//     has it.
//   - Relay changes and the device list: through the account record.
//   - Sent messages and groups: through a copy of each message to the user's own addresses.
//   - Imported and looked-up contacts, names and blocks: by mail to the user's own addresses.
//   - Anything that a device has missed: through the comparison of package siblings.
package devices
