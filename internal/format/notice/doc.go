// Package notice writes and reads the mail in which a relay tells its users that
// it is going to shut down.
//
// The mail is cleartext, because a relay has no key of most users. Only the relay
// itself can put cleartext mail from [Sender] into one of its mailboxes.
//
// A shutdown notice is plain text with these header fields:
//
//   - Vostok-Shutdown: the date in RFC 3339 form, or "withdrawn".
//   - Vostok-Suggested-Relay: one domain. The field occurs up to 20 times.
//   - Vostok-Message: the operator's text in base64, folded.
//
// A client accepts it only unencrypted, and only from a mailbox on the sender's domain. Apart
// from join requests, whose text is fixed, a relay stores no unencrypted mail that anyone else
// wrote, so nobody else can forge it.
package notice
