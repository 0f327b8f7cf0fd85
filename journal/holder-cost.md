# What an upload costs its holder

## Problem

A large relay's leader holds 80,000 uploads of 402 recipients and releases them within 5 minutes. In the whole surge at `dd6e3e5e` (9,835 relay CPU-seconds), uploads and
the holder took about 590 s after the arrival and 240 s in it. On one leader, the upload's path made over a third of the 83 GB that were allocated. The goal was half of the CPU time and memory.

## Method

`go test ./internal/relay/holder -run NONE -bench Release/healthy -benchtime 6000x` now starts at the request body. It has a real queue and store, and no network or Raft.
Old (`dd6e3e5e` with that benchmark) and new (`2fae78cc`) ran at the same time on the same four cores of a shared machine, three times. The new code also has the changes to the store of that period.

| Per upload of 400 recipients | Old | New |
|---|---|---|
| Upload, CPU-µs | 791, 758, 674 | 435, 414, 360 |
| Upload, allocated kB | 262 | 38 |
| Release, CPU-µs | 891, 887, 845 | 762, 756, 785 |
| Release, allocated kB | 221, 215, 217 | 162, 159, 163 |
| One listing, CPU-µs | 139, 103, 152 | 119, 93, 90 |
| One listing, allocated kB | 56 | 30 |
| Peak heap with `GOGC=100`, MiB | 402, 381, 346 | 397, 408, 470 |

**The CPU time fell by 28%, and the allocated bytes by 57%. The peak heap did not fall.** So the goal is met only for the upload and for the garbage.

## Changes

Each figure is from one pair of runs.

| Change | Commit | By itself |
|---|---|---|
| Pools for the body, the recipients, the blob and the decoded groups; one pass to pack; a fast path in `address.Parse`; tags sorted by buckets; one lock for all domains of a status; **an index row per owner** in place of a scan | `57093545` | Upload from 740 to 395 µs. Release from 929 to 875 µs, and from 234 to 180 kB. The benchmark's store is too small to show the scan, which took about 90 s in the surge. |
| A batch that takes all pending sections reads none under the queue's mutex; no copy of a recent entry; no round state for a held upload | `5e6be5ba` | Release from 753 to 721 µs, and from 180 to 168 kB. A held upload takes about 160 bytes less. |
| Uploads and receipts are keyed in the order of arrival; tag sets are merged | `b9c7d5e9` | With 30,000 uploads, Pebble's point reads from 86 to 64 µs per upload, and a listing from 162 to 136. **The release as a whole did not change** (973 and 985 µs). |
| A stalled upload keeps only its owed recipients | `0797fcda` | With a third of them on a dead relay, under 40% of the blob stays. It costs one read, one smaller write and one transaction, after an outage of 3.5 minutes. A shorter outage costs nothing. |
| A lagging entry is copied once half of it is sent, instead of three quarters | `2fae78cc` | An entry that waits for a third of its recipients keeps under half of its memory. |

The index and the keys of receipts need a migration to store format 6. Uploads of earlier releases keep their keys.

**Wrong guess:** that keys in the order of arrival would spare compactions. Those took 0.79 and 0.83 s for 30,000 uploads. The benchmark's store has only two levels, so a large one may differ. That is not measured.

**Wrong guess:** that queue rows and rounds still needed work. Since [streams pull by due time](pull-by-due-time.md), the surge has 0.29 rows per mover instead of 2.8, and 2.2 rounds instead of 3.0.

## What stands in the way

The release's profile is flat. These are its largest parts in the run with 30,000 uploads, in µs per upload:

| Part | µs | Why it stays |
|---|---|---|
| Two signatures and one key derivation | 113 | curve25519-voi [handles no secret keys](move-requests.md#signatures). |
| Taking, confirming and dropping 150 sections | 119 | These are cache misses. The transport reads the same memory next. |
| Decoding the sections and adding them to their streams | 97 | |
| Garbage collection | 80 | |
| Decoding the upload for each round, with the read of its index | 68 | |
| Reading the blob, which is a third of the remaining garbage | 60 | A pool needs to know when no attempt refers to the blob. A mistake would send one user's bytes to another. |

Not built:

- **Uploads as flat bytes throughout.** With pools, decoding takes 31 µs, and every decision of a round would have to be rewritten.
- **Smaller batches,** which would fit the pools and the processor's cache. A batch waits for its slowest record relay, so their size bounds the rate during a fault.
- **Numbers for the 2 kB of domains in a receipt.** That needs a stored dictionary that outlives its destinations, for an estimated 0.4% of the surge.
