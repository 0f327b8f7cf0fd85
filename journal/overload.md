# Ten times the capacity

## Problem

`BenchmarkBacklog` has 16 uploaders that wait for their replies, so it never offers more than
the relay takes. `BenchmarkOverload` starts movers on a schedule, each on its own connection.
A one-core destination held its throughput and its 175 MiB at once, because its backlog waits
on the senders' disks. A one-core outbox did not: it accepted every connection and decoded
every upload, about 200 kB each, and chat queued behind all of them in the store.

## Options

One run each on a busy machine, so only large differences count. Every row below the first
commits 1 MiB of uploads at a time, and accepts no connection while 16 MiB wait.

| Accepting connections | Movers | Most open descriptors | Peak MiB | Chat p99, s |
|---|---|---|---|---|
| No limits (`d7820dc`) | 8,000 | | 1,703 | 7.0 |
| Yield the processor before each | 8,000 | | 813 | 4.1 |
| One per millisecond, for 5 s after a pause | 12,000 | 2,222 | 736 | 1.6 |
| One per finished upload, for 5 s after a pause | 12,000 | 2,035 | 655 | 2.5 |
| **The same, for 5 s after any upload had to wait** | 12,000 | 512 | 371 | 0.7 |

I expected the two limits to be enough. But a connection counts only once its upload has
arrived, and each pause ended in a burst from the kernel's backlog. A goroutine dump showed
1,176 connections runnable halfway through their handshakes, behind the newly accepted ones.
Pacing by finished uploads worked so well that no pause renewed it, and the burst came back
after five seconds. So the trigger is the queue itself.

Not built:

- **Admitting an upload before reading its body**, as between relays. Two slow clients with
  large bodies would then block all others.
- **Refusing with 503.** Each refusal costs a handshake, on the core that is short.

The price is that every new HTTPS connection waits in the same backlog, also one from another
relay. Open links, IMAP and submission do not. `docs/performance.md` has the figures from an
idle machine.

The pacing has since been replaced; see `bounds.md` and `overload-collapse.md`.
