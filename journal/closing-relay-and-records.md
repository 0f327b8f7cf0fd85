# The closing relay and the record service in the surge

## Problem

The closing relay had taken 2,145 CPU-seconds [at `7bf8f4ca`](surge-repeated.md), and the aim was to halve it and the record service. At `dd6e3e5e`, on other machines and
not saturated, it took 1,365 of 9,835, and its profiles have no dominant part:

| Phase | CPU-seconds | Largest parts |
|---|---|---|
| Arrival | 560 | TLS handshakes 145, IMAP and its sockets 150, witness copies 71, garbage collection 49, starting the drains 20 |
| Hold | 219 | The same, for the later changes of bursts |
| Release | 524 | Storing and indexing slices 130, sending 71, garbage collection 64, forwarding 45 |

The 23 small relays that keep the movers' records took about 37 CPU-seconds each, where another small relay took 5. All relays verified 3.4 million signatures of records, in 188 CPU-seconds.

## Changes

Ranges are of three alternating runs on three cores of a busy machine. The last column is an estimate from the surge's profiles, and **was not measured at full size.**

| Change | Commit | Its own gain | Estimate, CPU-seconds |
|---|---|---|---|
| A witness copy is sealed once, not once per witness | a27c6b3b | 220 to 90 µs per drain in `writeCopies`, in one profile each of 1,500 and 4,700 movers | 60 |
| A holder's report is verified only when it is read | 41376459 | `BenchmarkClaimAndReport`: 90–109 µs per lease and record relay to 46–54 | 55 |
| The operations of a record request share a view and a quota name | a2a1844e | The same: 40–53 µs, which is within the noise | 10 |
| `queue.Append` reuses its temporary buffers | 8df8814e | About 280 bytes less of the 510 that it allocated per forward. **No gain in time showed:** 6.0–6.7 µs per forward, then 6.4–7.1. | Garbage collection only |
| Mailbox headers are prefetched 64 recipients ahead | 970ab575 | `DeliverBatch` for 8 million slices and 300,000 mailboxes: 17.8–24.1 s to 14.4–18.2. `loadRecipient` fell from 5.7–8.0 s to 0.7–1.1. | 55 |
| The journal's buckets and heads are prefetched in a loop of their own | 970ab575 | The same: to 10.4–11.7 s | 55 |
| The capacity reuses a reading of the disk for 250 ms, and witnesses share the scans of the outbox | 65edf053 | Not measured | 25 |
| A row's decoder stays on the stack, and record requests return their buffers | 559678d3 | One allocation less per row | 20 |

The mailbox figures are from `BenchmarkDeliverSlices/full-batches`, changed to 16 recipients per payload and uniform recipients, which is what a closing relay sees.

**The prefetch.** The earlier one covered a whole batch, and was measured with 256 recipients. A large relay gets batches of up to 8,192, whose headers had left the cache or the TLB
before their use, so it paid for each miss twice. The loop over the buckets was meant to overlap its misses, but with the hash inside it they hardly did.

**The report.** It replaces the claim on three record relays, and is rarely read. [Trusting the holder](mover-cost.md#not-built) would have let a relay erase a record with a forgery.

| Option | Outcome |
|---|---|
| The signed nonce names the relay that may replace the record unverified | Not built. It needs no stored byte, but a former holder, who can read the record, could test which relay is the new one. |
| Batch verification | Not built. It accepts signatures that readers refuse, though only of the key's owner, and would save about half. |
| The row keeps the replaced record, which counts if the new one turns out to be forged | Chosen. A third write is verified at once. It stores about 360 bytes more per copy, which count against the quota. |

## What stands in the way

Neither was halved. The changes are about 130 of the closing relay's 1,365 CPU-seconds, and about 100 of the record service's 650 or more.

- Over half of the closing relay's time is the connection of each mover: a handshake, six commands, and their system calls.
- All 26.7 million updates between movers must be forwarded. Their senders have uploaded before they can know the new address, and the closing relay must not reveal it.
  Each is also kept in the old mailbox, which a later target or a lost one needs.
- A device's relay verifies each new record, about 75 CPU-seconds, so that a wrong signature gets an error.
- Record relays spend more on link frames and wake-ups, about 180 CPU-seconds, than on anything else. A small relay has about one mover per slot, so its requests cannot be shared.

**Wrong guess:** that forwarding or the drains' reads were the closing relay's cost. Forwarding takes 1.7 µs per update, and the reads that were dear at `7bf8f4ca` did not recur.
Prefetching the headers and all generations in the indexer gained 12% of it in single runs, and was left out.
