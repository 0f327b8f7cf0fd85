# Our own SMTP and IMAP layers

## Problem

The servers of go-smtp and go-imap could not be bounded from outside. Their timeouts covered a
whole transfer, so 25 MB at 1 Mbit/s failed. A `SEARCH` of 48 kB took 79 CPU-seconds. go-imap has
no hook for commands, so Delta Chat got no `METADATA`, and thus no push notifications. go-smtp
runs one transaction at a time, and refuses `RCPT TO:<Postmaster>` before its backend sees it.

## Options

- **A proxy before the library.** Two parsers must then agree on every literal; see `imap.md`.
- **Our own command layer on go-imap's types.** Its section and structure helpers read whole
  messages into memory, so the types would have saved little.
- **Our own layers, chosen.** go-imap stays in the tests, as the client and as the reference for
  sections and body structures.

## Decisions

- **One goroutine owns a connection.** A wake-up sets the read deadline into the past, as net/http
  does. There is no second writer, no mutex across I/O, and no timer for a delayed wake-up.
- **A session moves to a new goroutine before it idles,** and drops the stack that it has grown.
- **A mailbox's UIDs are runs,** and outlive `CLOSE`. A log of flagged UIDs spares `EXPUNGE` its scan.
- **SMTP commits on a second goroutine,** which takes all messages that arrived meanwhile. Batching
  by buffered input does not work, because TLS hides whether a read would block.
- **No hint for delivery progress.** It was built and removed: a wake-up per message costs more than
  one batched request after a burst.
- **Port 25 accepts every local recipient.** The first version then dropped a refused recipient in
  silence, which an existing test caught. The relay now sends a notification.

## Measurements

Single runs on a 32-core machine with a load average of 60 to 190, so only large differences count.
The figures before are those in `docs/performance.md` at `7266670`, from an idle machine.

| | Before | After |
|---|---|---|
| Resident memory per idle connection, after a fetch, with 18,000 | 35.9 KiB | 25.1 KiB |
| CPU to connect, log in, select and idle | 1.22 ms | 0.91 ms |
| CPU to wake a device in `IDLE` and serve its fetch | 0.30 ms | 0.32 ms |
| Chat p99 while 18,000 devices connect at the same moment | not measured this way | 0.40 s |
| CPU per pipelined message, submitted and pushed | | 0.15 ms |
| CPU per isolated message, submitted, pushed and acknowledged | | 2.3 ms |

Three costs outside the protocols came from profiles of a tenth of the surge on real machines. The
second run had other changes too.

| Cost | Change | By itself | CPU-seconds in the two runs |
|---|---|---|---|
| RSA signature, 3.9 ms per chat message there | Ed25519 on links. filtermail and OpenDKIM 2.11 list it as supported, so a drain can still forward. | 1,373 to 77 µs per signature | 77 to 11 |
| X25519 in the hybrid key exchange | Clients offer SecP256r1MLKEM768 | Not measured | 190 to 107, all server handshakes |
| Stack growth in short goroutines | One growth at their start | 7.1 to 1.9 µs per goroutine of 50 frames | 59 to 29 |

The price of the second: a server that has only X25519MLKEM768 gets no post-quantum key exchange.
