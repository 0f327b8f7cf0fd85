# A fair peer

## Problem

A ratio to Postfix and Dovecot means little if the peer is set up to lose. Each doubtful
choice therefore went the peer's way: it only receives, on reused plaintext connections,
into mailboxes that exist, without syncing them. `docs/performance.md` lists the rest.

## What was tried

Deliveries per CPU-second for 15,081 deliveries of `flood`, in alternating runs on an
otherwise idle machine:

| Dovecot | Sliced by relay | Whole chunks |
|---|---|---|
| Mailbox settings of chatmail, without plugins | 281, 224, 235 | 271, 215, 215 |
| Also without delivery log, statistics, list index and header cache | 318, 233, 271 | 285, 211, 229 |

The second row was 4% to 15% faster on slices in each pair of runs, so the benchmark uses
it, although it only postpones the header cache to the first IMAP fetch. I first compared
these settings, and an LMTP concurrency of 2 instead of 20, on a busy machine. Repeats of
one setting ranged from 145 to 170 there, which hid any difference.

Slicing cuts a message from 26 kB to about 2 kB, yet gains the peer only 4% to 18%. Even
the warm-up, with 200 recipients in a transaction, reached only 332 to 393 while it created
the mailboxes. The peer's cost follows the number of mailbox writes and transactions, not
the bytes.

## Why a sample

At these rates the 2 million deliveries of `flood` cost the peer two CPU-hours. Its cost is
per transaction, so a random sample of the movers represents it, and nearly empty
mailboxes can only help it. Vostok cannot be sampled in the same way: part of its cost is
the connections between 300 relays, which a small run would spread over too few
deliveries. So Vostok runs the whole scenario, and the table shows both counts.
