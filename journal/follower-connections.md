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

## HTTPS goes to the leader

Forwarding HTTPS and links took 7% of the large relays' CPU time in a surge. These connections are
short or few, so since `9591723` their clients look for the leader.

## Nodes that end TLS

With raw forwarding (last at `1aec57f`) the TLS state dies with the leader, so an election drops every
device. Now each node ends IMAP's TLS. The leader appends a checkpoint of the session to each reply,
in the same write. It is valid until another byte moves, and the node opens a stream from it to the
next leader. The node parses no IMAP.

- The leader's own users go through a tunnel in its process, so that one mechanism also covers a handover.
- A node starts a handshake only after the leader's greeting, so the leader's limits still decide.
- Other ports stay raw: their connections are short, and links need the client certificate.

`go test ./test/imapload -run '^$' -bench ThreeNodes -benchtime 20000x`, with relay and devices on the same three
cores of a busy machine. Each row is one run, so differences in CPU time are within the noise.

| Design | Devices | CPU µs to connect | CPU µs per push | Chat p99 while they connect, s | Largest node, MiB | Share that survives a killed leader |
|---|---|---|---|---|---|---|
| TLS ended | 20000 | 1746 | 303.5 | 1.321 | 1248 | 0.5007 |
| Raw | 20000 | 2420 | 160.6 | 0.1039 | 1554 | 0 |
| Raw | 20000 | 2149 | 191.3 | 0.1179 | 1736 | 0 |

Ending TLS was chosen for the last column. Two results are unexplained: chat was slower during the
storm, and two thirds of the connections should have survived.

The design is cd08026, and the next commit to this file removes it again. Only one of its three runs completed, against two of three with raw
forwarding, and that run missed the storm's target by a factor that no gain in memory justifies. The surge has passed only with raw forwarding.
The comparison is weak, since the machine was busy: repeat it on an idle one. Until then, an election drops idle connections.
