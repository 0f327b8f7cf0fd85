// Package records stores signed records, and carries its accounts' operations
// to the record stores of other relays.
//
// Keys cost nothing to make, so every write is charged to its authenticating relay: the one
// that authenticated the writer. [Service.Exchange] is the authenticating relay's side and
// [Service.Apply] the store's. Operations on one key are linearizable.
//
// # Operations
//
// A device sends operations to its own relay with POST /record-exchange, and that relay passes
// each on over a link. The other relay thus learns neither the account nor the IP address.
// Anyone can read with GET /records/{key}; with ?after=N it waits while the sequence number is
// N, and answers "unchanged" after 4 minutes.
//
// An operation has relay and key, and optionally write and if_sequence (0 for no record). A
// write succeeds if its sequence number is greater and the condition holds, or if it repeats
// the stored record. With if_previous_written, it also needs the success of the exchange's
// previous operation for that relay, which must be a write; otherwise it is a conflict without
// a record. A read with known_sequence omits a record that is not newer, and says "unchanged"
// for an equal number.
//
// A device's relay verifies each new record once for all its copies, and says so with the flag
// verified. A record relay accepts that flag only for the first record of a key, and verifies
// such a record before it decides any answer from it: a forgery then counts as absent. It does
// the same for a write whose if_sequence names a record of up to 1 KiB, as a holder's report names
// its claim, and keeps that record, which counts after a forgery. It verifies the next write and
// every other at once, and a reader verifies every record.
//
// A result has record after a read or a conflict, replaced_bytes after a write, and possibly
// one of these errors:
//
//   - conflict: nothing changed. After a resent request, a greater stored number counts as
//     unavailable.
//   - invalid_request: the signature is wrong.
//   - forbidden: the quota is used up, or the relay has no record store.
//   - rate_limited: a limit is exceeded.
//   - unavailable: no answer came within 5 s. A write may have had its effect.
//
// Under load, writes share requests and commits: they wait for the receiver's next slot, which
// comes every 800 ms. A busy relay commits its sign-ups, drains and uploads in that slot too,
// or as soon as 64 wait.
//
// # Encoding on a link
//
// Except in a greeting, the body is a version byte, a count and the entries. The version is 2
// in a request with a known_sequence, and otherwise 1. Numbers are unsigned LEB128, and byte
// strings follow their lengths.
//
// An operation is flags, key, record, if_sequence and known_sequence. Its flags are 1 record, 2
// if_sequence, 4 must_not_grow, 8 new_account, 16 if_previous_written, 32 known_sequence, 64
// verified and 128 watch. In a read, 64 lets the store omit "unchanged". A result is flags, replaced_bytes, record, error code and message.
// Its flags are 1 record, 16 error, 64 unchanged and 128 is_watched.
//
// # Lookups
//
// A read with is_lookup is for a contact's locator. The user's relay reads each copy once for
// all its accounts, and subscribes to it. After that it only polls the record relay for the
// subscribed keys that were written. The number of reads therefore follows the moves, not the
// time or the number of contacts.
//
//   - The lookups for one record relay collect for up to a second. One poll precedes their
//     answers, so a cached answer is as fresh as a read.
//   - The remaining reads go in random order. If one account has most of them, the relay adds
//     earlier lookups of others.
//   - With watch, a lookup in an ASYNC request of package imapd returns is_watched. That
//     connection is then notified once when the answer may have changed: after a write, at the
//     start and the end of an outage, and when the subscription is lost.
//   - While a device watches, polls follow at doubling intervals from 4 seconds to a minute. A
//     copy that nobody watches is dropped at a random time within an hour.
//
// A poll and its response have the byte 1, a cursor, 1 after a reset or else 0, and a list of
// up to 1,900 keys. The keys of a poll are no longer needed, and those of a response were
// written. Both end the subscription, which the next read with watch renews.
//
// Subscriptions are in memory only. A poll with any cursor but that of the last response resets
// them, and the cursor changes whenever keys travel. A restart, a restore, an election, a lost
// response or an hour without a poll thus costs a read, and hides no write. A record relay that
// refuses a subscription or knows no polls is read at each lookup, as it is past the memory
// limits.
//
// # The public list
//
// record_relays in /info is a random sample of twelve relays that keep records, have recently
// answered, and announce no shutdown. Every 6 hours a relay checks the /info of those that it
// knows, and learns more from their samples. It sends each an exchange with greeting set, to be
// listed in turn, and forgets one after a week of silence. Traffic never adds a relay, because
// that would show whom users talk to.
//
// The reply to a sign-up has no random sample. Each relay orders the list by a hash of the
// registered domain under its own secret, and suggests the first twelve, and the next twelve after
// each 200,000 accounts. The users of one relay move at the same time when it closes, and their
// operations then share requests, commits and polls. If two of the twelve are down, 4.5% of these
// accounts have no lease.
//
// The list has at most 4,096 relays, four per registered domain. Anyone with many domains can
// enter it often, and two of an account's three record relays can delay its release.
//
// # Limits
//
//   - A record has at most 128 KiB, and lasts for 1,096 days after its last write. It is
//     charged 256 bytes extra.
//   - A request has at most 64 operations. An account may make 60,000 an hour, and write 64 MiB
//     a day.
//   - An account may add 4 MiB a day, and an IP address 32 MiB, including the records in
//     uploads.
//   - Another registered domain may store records.quota_bytes (2 GiB), and write as much per
//     hour. Records above 16 KiB can fill half of it, and new accounts three quarters.
//
// Past a limit on added or stored bytes, a write that does not enlarge a record is still
// admitted.
package records
