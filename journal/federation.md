# Native federation

## Problem

In the baseline a chunk goes to each destination as a 27 kB SMTP transaction with a
signature check and an fsync, for two or three recipients. A reduced flood (60
relays, 424,000 deliveries, shared machine) made 420 deliveries per relay CPU-second
and stored 20 kB per delivery. With slices and batches it made 3,970 and stored 824 bytes. The store's own changes of the
same period are in that figure too; see [commit-path.md](commit-path.md).

## Recognizing retries

| Option | Why not |
|---|---|
| A deduplication row per message | One more row, and a lookup that misses, for every 5.8 deliveries |
| Epoch and sequence number | A sender that is restored from a snapshot does not know it, reuses numbers, and its new mail is dropped as a repeat. A fresh epoch at every start avoids that, but then a crash repeats every batch in flight. |
| Fingerprints of the last four batches (chosen) | |

A sender had one update batch in flight ([now four](links.md)) and retries oldest first, so only recent
batches can come again. One row per sender holds their content hashes. It needs no
state on the sender, and its only failure is a repeated update, which is harmless.
A property test broke the first version: a batch that was retried in small pieces,
as probes are, pushed its own rest out of the window. While the sender has a backlog,
the window is therefore a number of messages.
Whole messages keep their deduplication row, since chat must not repeat.

## Authenticating the sender

| Option | Cost for each new pair of relays |
|---|---|
| Token that the receiver confirms by calling back (`ddb5dde`) | a second TLS handshake, and no delivery while the reverse direction is cut |
| Signature with the DKIM key | 1.6 ms ([dkim.md](dkim.md)) |
| The server certificate as client certificate (chosen) | one ECDSA signature and two verifications |

Chat keeps its DKIM signature on native connections. Without it a drain could not
forward the message to a stock relay, or prove its author to a Vostok one.

## One queue row per destination, not bitmaps

The plan was one row per chunk with a bitmap of pending recipients. A dispatcher
then needs an index from destination to chunks, in memory (unbounded) or on disk
(the same rows again), and each result rewrites the chunk's bitmap. Instead an entry
holds its recipients' key packets and is deleted when they are served. The outbox
keeps only counters, and rows for the addresses that failed. Recording results is
2.2 s of a 122 s profile, so a bitmap has little left to gain.

## Falling back

The first design fell back to SMTP whenever HTTPS failed. A Vostok relay that
restarts between the two attempts would then get unsliced updates for 30 minutes. So
HTTPS must fail again after SMTP has answered. A web site that answers 200 to every
path would take mail at `/mxdeliv` and lose it, so that protocol is tried only if
the native path got a 4xx.

## Batches of a drain

In the first run with 2 million accounts, the queue from the draining relay to the
popular ones grew by 7,000 deliveries a second and passed 1.7 million. A forwarded
update has one recipient, a batch had 128 messages, and a destination has one
batch in flight. So a link carried 128 deliveries for each pair of commits, one on
each relay. The smaller scenarios never built that backlog.

A limit of 1,024 for every destination would let a relay that returns to 300
backlogs hold 300 MiB in flight, twice over with the encoded copy. So only 16
batches of backlogs get it at a time. That was not enough; [links.md](links.md)
has the measurements and the pipelining that followed. The same run showed a second
limit, in the draining relay's commit loop; see [large-relays.md](large-relays.md).
