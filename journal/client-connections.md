# The client's SMTP and IMAP code

## Problem

A 25 MB file failed at 1 Mbit/s in both directions, because each library limits the duration of a whole
transfer. Submission took four round trips per message. go-imap's client cannot send an extension's
commands, so it could neither take pushed mail nor carry an acknowledgement. A wrapper that hides
deadlines from the libraries would have fixed only the first, so both clients are our own: about 250 lines
for SMTP and 900 for IMAP, with one watchdog that measures progress.

A write that returns has only reached a socket buffer, which can hold 30 s of a slow link. So written bytes
extend the timeout, instead of restarting it.

## One download for several addresses

The outer Message-ID is not authenticated, so anyone who knows it could suppress a message. The start of
the body is no better, since a group member can reuse the key packets. The last 2 KiB hold the encrypted
signature and the authentication tag. Their digest is recorded only after a valid signature.

## Decoding

120 mails of 938 bytes expanded to 49 MiB each, in parallel, and were kept until the commit. A semaphore
around decompression would bound the first and not the second. A batch is now decoded with a limit of 4
times each mail's size. What exceeds it, or needs a stored key or a password, starts a new run after the
previous one has been committed. That also removed the second decryption inside the write transaction.
Expansion beyond Deflate's greatest ratio is refused, so the time is proportional to the bytes received.

## Pipelining against a rate limit

The first version wrote a whole batch at once. Postfix with a before-queue filter reports the rate limit
at `RCPT`, and sleeps a second per error after the tenth: a batch of 50 took about 19 s. The window now starts
at 4 and doubles, and a deferral at its end defers the rest unsent. That costs a new connection three more
round trips for 50 messages.

## Submitting on the IMAP connection

In a surge, an online device rarely writes twice within a minute, so each chat message cost its relay a TLS
handshake and a login. Keeping SMTP open would double the idle connections. A single small mail now goes
through the API tunnel, into the same checks and commit as SMTP. Batches and large mail stay on SMTP, which
pipelines and streams. The gain in CPU time has not been measured by itself.

## Fewer connections, packets and wake-ups

A trace of a small surge showed two connections per mover, and two HTTPS connections at the start of each
online device: one for the relay's clock and one for a record exchange. The exchange had stayed off IMAP because
it can take seconds, in which no mail moved. `XVOSTOK ASYNC` removes that reason. In the same change:

- The last flight of a handshake shares a write with the first request, and the greeting with the first reply.
- `TCP_DEFER_ACCEPT` saves the wake-up before the ClientHello, and a peer that has closed gets no TLS alert.
- Updates wake a device at intervals that grow to 32 s (`d5ec263`: 16 s; before: 1 s).

None was measured by itself. In the release phase, the whole surge at `7d59be1` had 15 wake-ups per 1,000
deliveries, and a fifth of it at `eebe105` had 2.8, at a higher rate. Handshakes during arrival stayed at about 3
per sign-up, but in the smaller run 0.7 of them were links.

Handshakes are now 39% of the closing relay's arrival phase, and half of that is the hybrid key exchange.
Resumption keeps the key exchange, and a mover has no earlier session with the new relay. P-256 alone would save a
quarter of a handshake, and would expose recorded passwords to a quantum computer. Neither is used.

Single runs of `test/imapload` on three cores of a busy machine:

| Benchmark | Result |
|---|---|
| `ShortConnections`, 2000x: relay CPU to connect, log in, select and close | 578 µs; resumed 558; X25519MLKEM768 648; P-256 460 |
| The same: a request on an open HTTPS connection | 60 µs |
| `RoundTrip`, 300x: 60 ms on each hop | Chat p50 0.10 s; 135 concurrent messages per second |
| `Chat$`, 300x | 1.7 ms per message within one relay |
