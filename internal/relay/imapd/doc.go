// Package imapd serves each account's mailbox as the INBOX of an IMAP4rev1
// server (RFC 3501).
//
// There are no other mailboxes and no keywords. SEARCH does not match on
// message contents, which are encrypted. Start reading at session.Resume.
//
// The extensions are LITERAL+, SASL-IR, ID, IDLE, UIDPLUS, UNSELECT, NAMESPACE, APPENDLIMIT,
// QUOTA, METADATA and XVOSTOK. The server is tested with Delta Chat, mbsync and curl.
//
//   - System flags are stored. A session is not told when another one changes a flag.
//   - APPEND takes only encrypted mail, and ignores flags and dates. A message that the mailbox
//     has without \Deleted is not stored again, and gets no APPENDUID.
//   - A FETCH that fails ends the session with BYE. Whenever the server ends a session that has
//     a selected mailbox, an unfinished line follows, because after a NO or a clean end, Delta
//     Chat would skip the missing messages.
//   - A Delta Chat device that is new to the mailbox, or has read another copy of a restored
//     relay, would skip stored mail. Its search for new mail returns all messages, except those
//     that a drain has delivered (catch_up.go).
//   - Without linked devices, a download counts as fetched once the client sets \Seen or \Deleted.
//     For Delta Chat, which pipelines nothing, any later command other than FETCH is enough. The
//     operator's counts also take the \Seen of a FETCH, once such a command has followed its response.
//   - EXPUNGE and CLOSE keep a message that a linked device lacks.
//   - IDLE reports chat at once. Repeated updates wake a device after 2 s, 8 s and then every
//     32 s, until two minutes pass without any. Chat and commands bring waiting updates and
//     deletions with them.
//   - The relay sends no TCP keep-alives, which would wake phones.
//   - A command without its message has at most 64 KiB, and 8 KiB before the login. A SEARCH
//     has at most 64 keys, a FETCH 16 items, and any other list 64.
//
// # Metadata
//
// Delta Chat reads these entries below /shared with GETMETADATA: admin, comment,
// vendor/deltachat/maxsmtprecipients (1000), vendor/deltachat/turn and
// vendor/deltachat/irohrelay. TURN credentials are derived for 5 days from coturn's
// static-auth-secret, or issued by chatmail-turn. With an iroh backend, the relay passes
// /relay, /ping and /generate_204 on to it. On a three-node relay, the leader reads the secret
// and connects to the socket and the backend. A phone registers its push token by setting
// /private/devicetoken of INBOX.
//
// # XVOSTOK
//
// This extension lets a device use one connection for everything. SELECT adds these response
// codes:
//
//   - XEPOCH value: changes when the relay is restored.
//   - XACKNOWLEDGED uid: the greatest UID that any linked or removed device has acknowledged.
//   - XCURSORS id=uid ...: that of each linked device.
//   - XLINEAGE epoch.sequence ...: the four newest elements of the lineage, in hexadecimal.
//   - XQUARANTINED: an unreadable message has yet to return, so a device keeps fetching a
//     former address.
//   - XTIME milliseconds: the relay's Unix time.
//   - XREMOVED: the address is draining or retired.
//
// The commands are:
//
//	XVOSTOK BATCH UID
//	    Sends the messages above UID in batches: up to 512, and none after the one that reaches
//	    2 MiB. If more remain, the OK has [XMORE uid], the argument of the next command. It sets
//	    no flag and acknowledges nothing.
//	XVOSTOK PUSH UID [BATCH]
//	    Sends each message from UID on, as a FETCH response or in batches, once, in order and
//	    without IDLE. OK follows the backlog. A message over 256 KiB comes without BODY[].
//	    The client must send a command every 35 minutes.
//	XVOSTOK API METHOD PATH BODY
//	    Runs a request of package api as the logged-in account, and answers
//	    "* XVOSTOK API STATUS {LENGTH}". BODY is "" or up to 1 MiB.
//	XVOSTOK ASYNC METHOD PATH BODY
//	    The same, while mail and later commands go on: "* XVOSTOK ASYNC TAG STATUS {LENGTH}".
//	    Up to 4 run at once, for 25 s each. A watched lookup is later named in
//	    "* XVOSTOK CHANGED KEY...".
//	XIDENTITY CHALLENGE
//	    Before the login, answers "* XIDENTITY KEY PROOF": IdentityKey and IdentityProof of
//	    api.Info, in hexadecimal. A device asks for them before it logs in to a removed address.
//
// # Batches
//
// A device sends LOGIN, SELECT, the check of its cursor and XVOSTOK BATCH together, so a fetch
// takes one round trip after the TLS handshake. A stock relay or an earlier release answers the
// last command with BAD, and the device then uses UID FETCH. Commands that arrive together
// share one confirmation of a three-node relay's leader.
//
// A response is "* XVOSTOK BATCH {LENGTH}" with consecutive entries. Numbers are big-endian,
// and each of the last four fields of an entry starts with its length in 3 bytes.
//
//   - The UID (4 bytes), in ascending order. A deleted or unreadable message has no entry.
//   - The arrival (8 bytes): INTERNALDATE in Unix seconds.
//   - The omitted size (4 bytes): 0, or the size of a message over 256 KiB. The other fields
//     are then empty, and the device uses UID FETCH.
//   - The sender, the Message-ID and the key packet of a slice of an update. Otherwise they are
//     empty.
//   - The data: the payload of a slice, or the whole message.
//
// From a slice's fields and its arrival, the device assembles the same bytes that FETCH
// returns.
package imapd
