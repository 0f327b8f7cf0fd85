// Package replica runs one relay as three nodes, with etcd's Raft library.
//
// Start at [Start]. The log entries are the change sets of the store's commit
// path, so everything in the store is replicated and the code above it does not
// change. The relay's services run on the leader alone ([Options.Lead]); the
// other nodes pass their connections to it ([Router.Route]).
//
// A node never trusts its disk to be current; recovery.go has the rules. The
// log, the membership file and the protocol between nodes are versioned.
// docs/replication.md has the commands.
//
// # Behaviour
//
//   - A write is durable on two nodes before its reply. The slower follower gets entries in
//     batches, with each heartbeat or once a round has lasted 20 ms.
//   - Heartbeats are 300 ms apart while all three nodes agree on the leader, and otherwise 100
//     ms.
//   - Before a read, a majority confirms the leader, so no clock matters. That can wait 20 ms
//     for a write's round.
//   - A connection to a follower waits up to 3 s during an election. Vostok's HTTPS connections
//     and links first seek the leader, with the ALPN identifier vostok-leader.
//   - A node that is over 256 MiB of log behind, or 2 GiB while connected and for 5 minutes after
//     if 1 GiB stays free, gets a verified copy of the store. If both stores do not fit, it deletes
//     its own first.
//   - After three terms without a commit, the election timeout grows to at most 4 to 8 s.
//   - A starting node waits for both peers, and votes only for a log as complete as theirs. An
//     old disk causes one election.
//   - If the leader's commits are slow for 3 s and the followers are three times as fast, it
//     steps down for 5 minutes, and refuses users while it is slow.
//   - It steps down likewise, but still accepts users, if it is short of CPU time for about 25 s and a follower
//     can get 1.5 times as much. The nodes measure that with half a second of busy threads.
//   - Nodes that continue without a proof that they have every write raise the term to the Unix
//     time. A disk that returns with entries which they have replaced copies the leader's store.
//   - A copy of node 1 from during the growth waits for a peer, and then copies that peer's
//     store.
//
// # Hung nodes
//
// No timeout tells a hung node from a busy relay or a slow path, so a device or relay compares
// the nodes. Once a connection has owed a reply for 1 s without progress, it opens another to
// the same endpoint and sends a probe: an empty TLS ClientHello, which the leader answers with
// an alert before any cryptography. If another endpoint of the domain answers two probes, and
// this node none there or on its submission port, it closes the connection and repeats the
// request. Otherwise it probes again after twice the delay, until the ordinary timeout. A
// domain with one address is never probed. An idle device sends CAPABILITY every 30 s to a
// Vostok relay with several addresses.
//
// # Formats
//
// All have version 1. cluster.json has the node's number, each node's address and generation,
// and the shared secret. A join file has cluster.json, relay.toml and the keys. The log is
// records in the store's segments, and the applied position is a row.
//
// A connection starts with a version byte and a kind byte, followed by mutual TLS 1.3 under a
// key that derives from the secret. The kind F has no TLS, and starts with an HMAC over a
// nonce.
//
//	R  JSON greetings, then length-prefixed Raft appends one way and JSON reports the other
//	H  other Raft messages, so that heartbeats wait behind no data
//	B  blob IDs, and the blobs
//	S  a Raft snapshot message, and a tar stream of the store
//	C  one JSON request and its reply
//	F  users' connections, in the frames of package tunnel
package replica
