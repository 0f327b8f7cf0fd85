// Package admission decides who is charged for a request, and limits what one
// client can take from a relay: connections, failed logins, new accounts,
// recipients and uploads. docs/limits.md lists the options.
//
// A client is an IPv4 address or an IPv6 /64 network. The counts are in memory,
// and start again when the relay does.
//
// # Memory
//
// Package budget shares the buffers. Messages stream to and from the store in chunks of 256
// KiB, so a transfer reserves about 1 MiB whatever its size. Memory is also reserved for a
// header of over 64 fields or 24 KiB, for the decoded form of a body, for the records that an
// exchange reads, and for the groups of an upload listing. A header has at most 2,048 fields
// (else 431), a JSON body 262,144 values (400), and a listing 12 MiB of groups (413).
//
// Two caches for lookups grow only while contacts are unreachable. The records and watches of
// the relay's own accounts can take as much as a quarter of the buffers, and the subscriptions
// of other relays a sixteenth, both in addition to the buffers.
//
// Whatever the limit, the garbage collector keeps a relay under about 1,450 MiB while that
// leaves room for garbage: 128 MiB, or as much as the connections and other data with pointers
// take.
//
// # Processors
//
// Owners take turns for commit time, password hashes and uploads. They also take turns for
// scans and the decoding of large requests, for which clients together get half of the
// processors. Small requests are delayed past 2,000 commands or 400 HTTP requests a second per
// owner, after a burst of ten times that. Strangers who each use over 0.1% of a processor for
// commands, scans, decoding and recipients share a fifth of the processors; past 100 commands a
// second each, they share 20,000 per processor.
//
// The delivery queries of all other relays get half of the processors, in turns of 5 ms per
// operator, and so do this relay's own. While users wait for a processor, a pause as long as the
// turn follows each. What a query has not reached after 3 s is answered with retry_after.
//
// # Connections
//
// The reserve of descriptors is 1,024 and an eighth of the process's limit, but at most half of
// it. Every node, a follower too, stops accepting before it runs out of descriptors. At most
// 4,096 HTTP connections are kept open between requests.
//
// When the total is reached, a new connection replaces one of those idle ones, or else the
// oldest of the owner that has most, if that is over 8 and the new connection's client has
// fewer. Otherwise newcomers take turns in the last tenth of the total, where each replaces the
// oldest connection. A client whose turn has ended gets the next after 2 minutes. Links need no
// turns, and neither does an account that can displace a connection without a login. A refused
// client gets SMTP 421, IMAP BYE or HTTP 429, or past 10 refusals a second the overload alert.
//
// A transfer is closed if it moves less than 1/32 of its reservation in 2 minutes, or in 2 s
// while another owner waits for memory.
//
// # Overload
//
// Handshakes and requests wait in one queue, which lets the next few through when all earlier
// work has run. Raft, commits and links do not wait in it. Ports take turns, and a connection
// that has been quiet goes before busy ones.
//
// Once a port's handshakes have waited for 1 s without a break, only the newest 128 stay, one
// per client first. The others get the overload alert, a TLS access_denied in reply to the
// ClientHello, which costs no cryptography. Accepting is paced too, so the kernel drops the
// rest of a storm. Nobody gets the alert in the 5 s after a start or an election, when all
// devices connect. After the alert, a Vostok device or relay tries no other node or port, but
// gives a handshake in progress 2 s more. It connects again after 2 to 4 s, and after further
// alerts with a backoff of up to a minute.
//
// While over 256 chat messages wait for one reachable relay, each account adds one per round.
// The reply to its next is delayed, by at most 4 s.
//
// # Capacity
//
// The number of free accounts falls in the transaction that creates an account, so concurrent
// sign-ups cannot exceed it. It is the least of:
//
//   - limits.accounts, less the active accounts.
//   - Nine tenths of the total of connections, less the peak of connected established accounts
//     since yesterday, times limits.accounts_per_connection, less the sign-ups since yesterday.
//   - The free disk space above the store's reserve, at 64 KiB per account, less the same
//     sign-ups.
//   - 0, while nine tenths of the connections are logged in and busy.
//
// A sign-up past the first bound is refused, and one past another is deferred. An account that
// the relay has lost returns whatever the capacity, if the relay has issued its password or a
// witness has it.
package admission
