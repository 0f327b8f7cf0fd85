// Package smtpd has the relay's two SMTP servers.
//
// NewSubmission takes mail from the relay's own users (RFC 6409) and queues
// it. NewInbound takes mail from other relays (RFC 5321) for local mailboxes
// only. Both require TLS, accept only what package intake admits, and reply with
// success only once the message is durable.
//
// A client may pipeline whole transactions (RFC 2920, RFC 3030). Its messages are
// stored in order, and those that arrive during one commit share the next.
//
// Both offer PIPELINING, CHUNKING, 8BITMIME, SIZE, LIMITS and ENHANCEDSTATUSCODES, and
// submission offers AUTH PLAIN. Only CRLF ends a line of DATA. A command has at most 2 KiB.
// With BDAT, a refused message does not stop later ones.
//
// Every recipient is accepted at RCPT, on port 25 every one of the relay's own domain, because
// Delta Chat and stock relays abandon a message at the first refusal. On submission, failures
// come back as a notification, also for an address whose local part is no dot-atom. On port 25,
// the final reply decides:
//
//   - If any recipient is deferred, it is that deferral. The others have the message, and drop
//     the retry.
//   - If all refuse, it is the refusal.
//   - If some refuse, it is 250. The author gets a notification if their domain has signed the
//     message and it is no repeat.
package smtpd
