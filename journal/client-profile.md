# The client profile: one SQLite file, shared by processes

## Problem

Every command must work whether or not `vostok run` is running on the profile, and `kill -9` at any
point must lose and repeat nothing. The simulator also hosts thousands of devices in one process, so
an open profile must be small and must not poll.

## Storage

| Option | Outcome |
|---|---|
| bbolt or Pebble, with commands forwarded to `run` over a socket | Not built. Both lock the database for one process, so every command needs two code paths, and a hung `run` blocks all of them. |
| SQLite in WAL mode (pure Go) | Chosen. Each command opens the profile and uses the same code as `run`. |

A fetched batch commits its messages, their deduplication keys, the merged certificates and the
mailbox cursor together. The transaction reads the cursor again, because `sync` may have stored the
same UIDs while `run` was decrypting them. Decryption runs before the transaction, on all cores.

`BenchmarkApplyUpdates` (5,000 contacts, one key packet per update, 2 cores, one run on a busy
machine) shows what batching gains by itself:

| Updates per transaction | Wall time per update | CPU per update |
|---|---|---|
| 1 | 1,685 µs | 1,291 µs |
| 32 | 387 µs | 586 µs |
| 512 | 314 µs | 521 µs |

A batch is whatever the mailbox holds, up to 512 messages or 4 MiB. The client never waits to fill one.

## Waking `run`

| Option | Outcome |
|---|---|
| Poll `PRAGMA data_version` | Not built: a query per device per interval, and latency besides. |
| inotify | Not built: Linux allows 128 instances per user by default. |
| Unix socket in the profile | Not built: its path is limited to about 100 bytes. |
| FIFO in the profile | Chosen: one descriptor, no limit on the path. It ties the client to Unix. |

The first design wrote to the FIFO after the commit. A `move` that is killed between the two then
leaves a saved change that a running `run` never sees, which breaks the reach promise. The
notification is now sent *inside* the transaction, and the watcher takes the write lock before it
reads. It thus waits for the commit or for the writer's death.
`TestWatcherSeesCommitOfNotifyingTransaction` pins this.

## Sending

The queue holds plaintext. A message is encrypted and addressed at submission, so one that waited
through a contact's move goes to the new address. A `flock` keeps `send` and `run` from submitting the
same row. A crash after the relay's reply submits it again under the same Message-ID, and the
recipient's deduplication key drops the copy.

## Updates from strangers

An update never creates a contact. Dropping it would be wrong, though: Alice can hold Bob's key and
move before Bob imports her old vCard. Such certificates go into a cache of 20,000 entries, and are
merged when their holder becomes a contact. `TestStoredRelayListNeverRegresses` mixes all sources in
random order against a model that keeps the first list of the greatest version.

## Acknowledgements

The relay deletes mail once every device has acknowledged it. An acknowledgement is an HTTPS request,
usually with a TLS handshake, so one per fetched update would cost the relay more than the delivery.
`run` sends at most one per 10 minutes and mailbox, or one per 4 MiB. `sync` sends one at its end.

## Creating a profile

A new profile ran every migration, twice with the check before the sign-up. `ALTER TABLE` parses the whole schema again each time, which took 45% of the CPU time
of four chat tests under the race detector. A new profile now runs `schema.sql`, which a test generates from the migrations and compares with them.

| Four tests with `-race` | CPU seconds |
|---|---|
| Before | 29 |
| Without pointer checks in the SQLite library | 16 |
| And with `schema.sql` (eeb93d14) | 11 |

Compiling that library without race instrumentation gave 10 by itself, but also false reports: instantiations of generic functions are shared between packages.
