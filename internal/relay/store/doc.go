// Package store is the relay's durable key-value store.
//
// Start at [Store.Update], the only write path, and [Store.View], which reads
// durable state. Keys are built with [NewKey] and values with [NewEncoder].
// Large immutable values are reference-counted blobs (see [Tx.PutBlob]).
//
// A [Store] runs transactions, and turns each group of them into a change set.
// A [Disk] appends change sets to segment files, where the blobs stay, and
// applies their rows to Pebble, which has no log of its own.
//
// Table numbers and the key, row and change set encodings are on-disk format.
//
// # Write path
//
//  1. The functions passed to Update run one at a time against an overlay in memory. One that
//     fails leaves no trace. In a busy store they run while the previous group commits.
//  2. A group ends at 1,024 transactions, 512 KiB or 20 ms, and after 2 ms if it holds chat.
//  3. Its rows and blobs are appended to a segment with one fsync. One node then syncs the file
//     HEAD. On three nodes, the record is a Raft entry instead.
//  4. The rows go to Pebble. A start replays the segments since its last flush, at most about
//     256 MiB.
//
// No reply and no reader precedes the fsync, or a client could see a UID that a power loss
// gives to another message. Accounts, client addresses and peers get equal shares of the commit
// time.
//
// To share fsyncs, the commits of Update are 15 ms apart while two callers overlap, and 50 ms
// while eight write in a second. UpdateUrgently is never delayed, and can take three quarters
// of the time; it is for chat, and for indexing a full mailbox journal. UpdateWithin waits for
// another caller's fsync. WriteBody writes data over 256 KiB in chunks, which expire after an
// hour unless they are retained. One transaction writes at most 32 MiB. View confirms the
// leadership before it reads, and ViewLocal does not.
//
// The store takes up to a fifteenth of limits.memory_bytes, and at most 256 MiB: a quarter each for
// memtables, blocks and single rows, and an eighth each for reference counts and shared
// payloads. It keeps at most a quarter of the process's descriptors open, and 32 spare ones.
//
// # Lineage
//
// A relay begins a random epoch at each start and each change of leader. Every commit writes
// its position, which is the epoch and a sequence number, together with its data. The lineage
// lists the last 64 epochs, each with the last position that the store has. A sender keeps the
// position at which its mail was stored. After a restore or a return to an old disk, the
// lineage lacks that position, so the sender asks again. When a message turns out to be damaged
// beyond repair, the relay drops all earlier epochs, at most once a minute.
//
// The lineage ends with its origin: an element with the epoch 2^63, whose sequence is the Unix
// time of the store's creation or last known loss. A store of an earlier release gets the
// origin 1, or the time of the upgrade if it has ever had a loss. An element with the epoch
// 2^63 + 2 has the start of the first run that did not stop cleanly. Both serve only for mail
// without a delivery ID.
//
// # Deleted data
//
// A collector copies a file's live blobs to an archive, and removes the file. Within about 2
// minutes of the last deletions in a file, it does so if the file is at most two thirds live. It
// waits while the file loses a sixteenth of its live bytes in 35 s, unless less is free than the
// store takes. With under 1 GiB free, it copies files that are up to 90% live at once. Three nodes
// keep the last 256 MiB as their log. Every 20 hours it does so for every file with anything
// deleted, including the Raft log and Pebble's tables. On a nearly full disk, it copies only what
// leaves 16 MiB free, and held updates are released down to 128 MiB.
//
// # Damage
//
// A start checks the manifest, that all tables exist, and the unflushed log, before the node
// votes or answers. A read checks its blocks, and a backup or snapshot everything. A background
// scan checks everything after a start, then at 64 KiB/s, and at least daily. On Linux it reads
// past the page cache. On three nodes, its first pass can miss messages that the start replays
// from the log.
//
//   - If the unflushed log is damaged at a start, the leader resends it after one election. One
//     node loses the later transactions, and skips their UIDs.
//   - If the log is damaged while running, it continues in a new segment without loss.
//   - If the manifest or its mirror is damaged, the other is used.
//   - If a Pebble table is damaged, a node of three hands over and copies its peers' store. On
//     one node, operations on those rows fail, and compactions stop.
//   - A read error (EIO) never makes a message count as lost. If it prevents a start, a node of
//     three copies its peers' store, provided that both are running and complete. Otherwise the
//     start fails, as does detaching, since the node may have the only copy. On one node,
//     unreadable queued mail delays a start by 30 s, and a holder queues its update again.
//
// One node records the end of its log durably before it confirms a write. On three nodes, that
// record can be half a minute old after a power loss. A truncation after the recorded end, or a
// sector of zeros in the last write there, is taken for an interrupted write. Any other bad
// record is damage.
//
// These tests flip, truncate and delete each kind of file:
//
//	go test ./internal/relay/store -run OneNode -seed-count 20
//	go test ./internal/relay/replica -run EachKind
//	go test ./test/cluster -run DamageToAnyNode -damage-count 40 -damage-seed 2
//
// # Format
//
//   - segments/N.seg is the log. A start begins a new segment, so copies can share files.
//     Segments grow with the log from 4 to 64 MiB, so that data of one age fills whole files.
//   - segments/N.arc is an archive, which has only blobs.
//   - HEAD has the durable end of the log, which tells a truncation from a crash.
//   - RUNNING-TIME is empty. A clean stop removes it, unless a start has ever found it.
//   - mirror-MANIFEST-N is a copy of Pebble's manifest. The other files are Pebble's.
//
// A change set (version 2) lists the new and deleted blobs, followed by a Pebble batch and the
// new blobs. A key is a table number from tables.go, followed by big-endian integers and
// length-prefixed strings. A value is a version byte, followed by varint fields.
//
// The store's version is 5. A relay converts versions 2 to 4 when it first serves from them, in
// bounded steps that survive a crash.
package store
