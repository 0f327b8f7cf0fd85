# One budget, shared fairly

## Problem

Each path had its own limit or none. 47 anonymous connections exhausted the memory, and a peer that
announced 4 MiB on each of 16 links and sent nothing blocked all others for minutes.

## Options

- **A fixed quota per owner.** It is either too small for fifty honest senders behind one address, or
  100 addresses exceed the total.
- **Equal shares among active owners.** A share must then be taken back when another owner arrives.
- **Dynamic thresholds, chosen.** An owner may hold as much as remains free, as in a switch's packet
  buffer. It needs one comparison and no preemption, and leaves room for the next owner. Addresses and
  domains are cheap, so classes have ceilings too. With a total of a few units, the same type makes
  owners take turns for handshakes, scans and uploads.

A reservation expires by the time that its transfer is blocked, so a slow store is not held against a
client. The timeout is short only while another owner waits.

## What the floods found

`test/bounds` runs the known inputs, and others of their kinds, against the real binary.

- 100 uploads of 50,000 recipients took 1,270 MiB. The requests were charged, but the background work
  that they started was not. With the release and the queue bounded, they take 509 MiB.
- Valid requests can take all processors: record writes spent half of the CPU time in JSON. Large bodies
  now take turns, and small requests have a rate per owner. Sleeping for every small debt cost 15% of
  the CPU time by itself, so debts under 100 ms are carried over.
- Charging the time between a connection's reads and writes would cover all protocols at once. It was
  not built, because that time includes waits for commits, and would throttle 100 honest devices behind
  one address.

## What the surge found

Pacing `accept` by finished uploads (`overload.md`) let any client delay every new HTTPS connection, and
was removed. In the first full surge, 13,900 idle keep-alive connections then filled the closing relay's
limit. 186,000 refusals cost a handshake each, and the store ran out of descriptors. Idle connections are
now bounded and replaced first, refusals have a rate, and `accept` stops before the descriptors end.

## The bystander's share

Chat has its own fair queue, and the store anticipates a prompt sender (cf54aae). On 2 processors the
CPU was then the limit. Figures are shares of the quiet rate; "idle" is 3 runs on an idle machine.

| Change | Flood | Before | After |
|---|---|---|---|
| Strangers share one rate; 100 times 2% was both processors | small commands | 0.19 (local) | 0.75 to 0.78 (idle) |
| Scans and comparisons are charged; the latter ran outside the turn | searches | 0.40 to 0.43 (idle) | 0.84 to 0.92 (idle, with the next row) |
| `chatWeight` 7, with less garbage and no cgo. **Dropped:** other work got 13% of the commit time, and a test requires 20% | move loop | 0.39 to 0.43 (idle) | 0.52 to 0.54 (idle) |
| Recipients of new accounts are charged | move loop | 0.35 (local) | 0.31 to 0.53 (local, 4 runs) |

With the weight 3, the 13 floods other than searches and the move loop had 0.55 or more (idle).

## Memory of the backlog benchmark

It peaked at 1,567 MiB with 80 MiB live: the collector's headroom followed the allocation rate, and
the tests built with cgo. Without cgo, a headroom of 256 MiB gave 597 to 669 MiB (idle), and one of 128 MiB gave
484 MiB (one local run). Its CPU cost in the surge is not measured.
