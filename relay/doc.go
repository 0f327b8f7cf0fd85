// Package relay runs a Vostok relay: SMTP, IMAP and the HTTPS API over one
// durable store.
//
// [Init] writes a relay directory, [LoadConfig] reads it and [Start] serves it.
// Several relays can run in one process; package relaytest starts a local
// network of them for tests. The configuration file and the store carry format
// versions, and a relay refuses versions that it does not know.
package relay
