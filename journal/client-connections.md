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
