// Package engine connects the parts of a device, and runs them once (Sync) or
// continuously (Run). The public package client is its facade.
//
// The engine owns each sequence: fetch, decide, commit, send. The packages below it make one
// step each and never call back. send.go has the sequence of a message, api.go that of a move,
// sync.go and reconcile.go those of Sync and Run. A context carries only options of the
// transport, such as profile.WithSkipList and DeferredSubmission; whether mail has been fetched is an argument.
//
// # Fetching
//
// Mail stays on the relay until the device has stored it durably. If a message does not fit on
// the disk, it and the later mail of that mailbox wait there, and Run downloads it again once
// the space is free.
//
// Before a message or a change, the device reads each mailbox that accepts its login, up to the
// mail that was there at that time. Only the login has a short timeout. A fetch that breaks off,
// or that the disk stops, leaves messages queued and a change in the state "saved"; see
// findUnreadMail. A mailbox that accepts no login delays nothing. A move that is not hidden reads the drains that
// forward to its mailboxes while it saves the change, and before it uploads the updates.
//
// A mail to several of the user's addresses is stored once. One above 256 KiB is also
// downloaded once, apart from its start: a copy is skipped if it begins like a mail that was
// stored with its sender's valid signature. A damaged or forged copy therefore suppresses no
// other. One fetch waits at most 2 minutes for downloads from another relay. Mail from a mail
// program, or to a group of more than about 160 members, is downloaded from each address.
//
// Each device fetches a draining address itself, and once more after the drain has ended, in
// case the new relay has lost forwarded mail. If the old relay does not forward, the device
// that fetches a mail copies it to a current mailbox for the others. A forgotten address is no
// longer fetched, but its relay is told of each new list until the drain ends.
//
// If port 993 or 465 fails, accepts no connection within 250 ms, or completes no handshake
// within a further 1.5 s, the device also tries port 443, where relays serve both protocols by
// ALPN.
//
// # Stock relays
//
// If a relay's web server answers without the Vostok API, the device creates its address by
// logging in over IMAP. If that login is refused, it takes the credentials from POST /new, or
// from the URL of a dcaccount: link. A dclogin: link supplies its own, for the standard ports
// of its domain. Link files and backups carry the pinned keys of self-signed relays.
//
// The device marks the mail that it has stored with the IMAP keyword VostokStored, so that a
// restored profile does not restart the timers of that mail. If it has to send the updates
// itself, it submits five chunks at once and then one every 1.25 s, which stays below the stock
// limit of 60 messages a minute. A crash between a submission and its record repeats that chunk
// with the same Message-ID.
package engine
