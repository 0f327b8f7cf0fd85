// Package deliveries answers an account's questions about its deliveries.
//
// Start at Service.Answer. It asks the holder, then the queue, and then the destination. Mail moves
// in that order too, so a delivery that is on its way is never absent.
//
// A device asks with POST /deliveries, whose fields are in package api. A request names up to
// 512 domains and 8,192 IDs, each with its address. The reply takes at most 5 s.
//
// # States of a domain
//
//   - up: the relay answers queries. Its lineage follows, unless the request has named its
//     running epoch.
//   - unlinked: a Vostok relay takes mail but no queries, because it runs an earlier release,
//     or its HTTPS port does not answer them.
//   - foreign: another mail server answers.
//   - down: no mail server answers, or the domain is silent for 3 s, does not exist or is
//     blocked.
//
// The relay probes a domain first, unless it has heard from it within a minute or is already
// retrying it. The reply thus does not show where other users write, although its duration can.
//
// # Answers for an ID
//
// An address is flagged if it is known to be on a relay that answers queries. The first case
// that matches applies:
//
//  1. wait, with the cause queued: this ID is held or queued for this address. reason has the
//     last deferral.
//  2. wait, with domain_down: the domain is down.
//  3. wait, with foreign_server: the domain is foreign, but the address is flagged.
//  4. stored: the mailbox has the message, or it was fetched this week. position is the
//     receipt.
//  5. fetched: all of the recipient's devices had it before this week.
//  6. retry_after: the destination is busy, has not answered in time, or has yet to forward
//     the update that a forward ID names (package drain).
//  7. handed_over: a server has accepted it without a link, and the address is not flagged or
//     the domain is unlinked.
//  8. wait, with no_mailbox, mailbox_full or disk_full: the mailbox is missing or retired, or
//     it or its relay defers mail.
//  9. absent.
//
// After a refusal, wait and absent have it as their reason, and the cause is refused or
// too_large unless it concerns the mailbox. With too_large, size_limit has the limit that the
// destination announces now, which takes up to 2 s more.
//
// "Stored" holds while the destination's lineage contains its position. A restart or an
// election that loses nothing therefore causes no query. Neither does a question within a
// minute of the submission, because the reply to each batch has a position.
//
// # Limits
//
// Each ID counts against the account's request rate. A destination answers each operator 32,768
// IDs at once, and then 131,072 a second, within its share of processor time (package admission).
// A sender waits for that rate. Two requests are on their way to a destination at a time. The queries that arrive meanwhile
// share the next, newest first.
//
// The queue indexes submissions in memory. It writes a row for a delivery that lags, is
// deferred or is refused, and keeps it for 37 days. It keeps a handover, also of a held update,
// for 3 years. The key of a row is a hash, so it shows no recipient to somebody without the ID.
package deliveries
