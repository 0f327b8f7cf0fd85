# Passing users' connections to the leader

## The problem

A follower opened one TCP connection to the leader for each user. With 16,384 ephemeral ports
that limited a follower to as many users, and in a surge 63% of its CPU time went to `connect`,
which searches for a free port.

## Options

Measured in one process on four cores of a busy machine: 2,000 open connections, four of them at a
time echoing 300 bytes, three runs. Figures are what forwarding adds to a direct connection
(69 µs and 36 kB with the test's own buffers), for both ends together.

| Design | CPU per round trip | Go memory per idle connection | Most that a stalled user can pin |
|---|---|---|---|
| A TCP connection each | 61 µs | 21 kB | The kernel's socket buffers |
| hashicorp/yamux v0.1.2 | 136 µs | 29 kB | 256 KiB of heap, its least window |
| **`internal/relay/tunnel`** | 91 µs | 8 kB | 32 KiB, and 32 MiB for all large windows together |

A library was the first choice. yamux lost on the last column: the 4,000 connections that one
address may open would hold 1 GiB. It also hands every frame to a sending goroutine.

The tunnel costs more per round trip than a connection of its own, because one goroutine reads
all frames and wakes the stream's reader. It saves the connection's set-up, and under load many
frames share one write.

A budget for granted windows was rejected: credit cannot be taken back, so a few idle IMAP
connections that once downloaded a file would hold it all. The tunnel bounds the bytes that are
really buffered, and drops the stream that has stalled for longest.

## Not built

Followers that end TLS. They would take the handshakes off the leader and could keep idle
connections across an election, but every request would be decrypted and encrypted once more, so
the relay's CPU time would not fall.
