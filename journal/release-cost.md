# The cost of the hold and the release

## Problem

In the [whole surge on 36 machines](surge.md#the-whole-surge-on-36-machines), the hold and the release took 66% of the relays' CPU time, and a delivery cost 7 times its floor of 5.2 µs.
Later fixes added more. We counted the steps of a release to find those that can go.

## Method

`scenarios/surge-one-machine` at half its length: 10,000 accounts, a wave and a hold of 150 s each, and `contacts.moved_share = 0.09`, as midway
through the real event. That makes 1,750 movers and 0.7 million deliveries. Six builds of e3ec61f2 ran at the same time, on 32 cores with
a load average of 100 to 480. Each lacks one change, or all. The cells have the seeds 7211 and 7212, and all runs passed.

| Build | CPU-seconds in all | In the release | Batches | Transactions | Signature checks in all |
|---|---|---|---|---|---|
| **With all changes** | 67.8, 72.5 | 27.8, 32.1 | 4,674, 4,918 | 13,379, 14,148 | 34,640, 34,473 |
| Without any | 77.0, 80.7 | 32.7, 34.7 | 13,939, 13,974 | 36,990, 37,270 | 46,397, 46,891 |
| Without former addresses in the first record | 73.3, 75.6 | 28.0, 31.6 | 5,470, 5,109 | 14,308, 14,833 | 41,586, 40,187 |
| With a sender commit per batch | 67.0, 69.7 | 27.3, 29.7 | 5,182, 5,148 | 16,375, 16,887 | 35,064, 34,991 |
| Aligned to 30 s | 67.3, 69.8 | 28.0, 29.6 | 6,325, 6,556 | 15,028, 15,711 | 35,293, 35,211 |
| With a key on every forward | 66.8, 71.1 | 28.7, 30.7 | 4,943, 5,386 | 13,010, 13,802 | 34,997, 35,275 |

Together the changes save 10 to 12% of the CPU time. **The last three show in the counts or the profile, and not in the CPU time**, which
was even lower without them. The spread is about 3 s, and each should save about 1 s here. Without moved contacts, most of the gain is absent.

## What stayed

- **Former addresses in the first release record** (dbc2e0df). Since 53ada9a, one moved contact made the upload's record differ from the one that had gone with
  the change. The record now skips those addresses from the start, unless the device knows an earlier version whose holder could drop them too soon.
  A holder of an unknown earlier version keeps them until the newer one has delivered. The trial patch lacked that rule, and would have lost a contact.
- **An early round keeps the alignment** (73f424ca). We had taken that regression for one of record operations. But the round that published the second
  record also put the release back on the 5 s grid, which tripled the batches. So did a restart. That round also repeated a publication that was confirmed.
- **No sender commit per batch** (ac6c768d). The commit kept a receipt from covering an attempt whose cursor a crash had lost. Now such a domain has no receipt, and the device queries.
- **Releases once a minute** from 8 uploads on (73f424ca, 7f50303e): a quarter fewer batches here, where small relays have about 20 uploads. In the whole surge they have 350, so we expect
  nearly half; that is not measured. The 99th percentile from saving to applying rose from 206 to 232 s. A longer interval would let the standby come first.
- **Keys only for branched drains** (ca90ada1, 0a1bf5cf). One drain with two targets among an update's 70 draining recipients gave all 70 forwards a deduplication key, and each then cost a scan and a row.
  Storing updates fell from 2.2 and 2.1 s to 1.0 and 1.2 s in the profiles. The build above keys all forwards, and the former code an estimated five in six.
- **Shared queries** (73f424ca). A standby or a takeover asked each relay once per upload. A round now asks once for about 6,000 IDs, and a busy relay delays its recipients instead of getting a repeat. The gain is not measured. At first, a request that reached its timeout lost all its answers, so one silent relay delayed every other (d1a328cc).
- **No watch during a forward.** An online mover found the updates of moved contacts absent for the seconds of a slot, and its relay then polled their record relays for as long as it stayed connected.
  With 20 relays, 263 movers and 15% of the devices online, polls fell from 227 to 32, and lookups from 96 to 69.

## What failed

**A claim without a report** (73f424ca, removed in 4a3acd73). A holder with no standby and no earlier version left its claim in place, and any later holder took over and queried the IDs.
That keeps the quorum, and needs 5 record operations in 3 requests instead of 7 in 5. It saved about 1 of 35 CPU-seconds of a release by the profiles, and half of its signature checks.

| 400 generated schedules from 11,201,000 | With reports | Without |
|---|---|---|
| Violations | 0 | 0 |
| Repeated copies | 12 | 15 |
| Second payloads | 113 | 119 |
| Exempt as `repeat_holder_outage_over_6m` | 0 | 3 |

In the seed 11201376, the holder finishes and then becomes unreachable, together with a contact who has moved to it. Nothing can be queried, so the mover uploads the contact's new
address. Only the report shows that the former one has the update. Movers crowd onto the same few relays, so this case is no accident. A holder with recipients on a dead relay
also had to report, because a device then fails over, and the claim delayed that by 12 minutes.

**A read without a claim** was not built. Without a report it loses the same evidence. With one, it saves a signature, two checks and no request: an estimated 0.16 ms per mover, or 1% of the
release. Every later holder would have to announce itself and wait for a lease that it cannot see.

**No probe before a short hold** (64f8f137, removed in 4a3acd73) would save up to 47,000 of the flood's requests. But the first batch to a dead relay then has an unknown outcome, and keeps the claim for 3.5 minutes.

**One phase for all quiet holders** was not built. In the 48-hour event a small relay gets about 8 batches in 30 s, in up to 6 commits; a common phase would leave about 3.

## What stands in the way

| Part of the release, from the profiles of the seed 7211 | Seconds of 21.6 | µs per delivery |
|---|---|---|
| Raft, most of it independent of the load | 4.7 | 6.6 |
| Commits, the scheduler and garbage collection | 5.3 | 7.6 |
| Online devices, chat, handshakes and status requests | 4.2 | 6.0 |
| Batches and frames | 2.7 | 3.8 |
| Storing and indexing | 1.4 | 2.0 |
| The holder | 1.1 | 1.6 |
| Records | 1.0 | 1.4 |
| Other | 1.2 | 1.7 |

The four parts that grow with the deliveries take 8.8 µs, or 1.7 times the floor, without their share of the commits. The rest depends on the time, the devices and the chat, and weighs less in the whole surge, for which we have no new profile.

- `BenchmarkRelease` needs 2.6 µs per delivery from the hold to the transport, and its profile is flat.
- A hold costs 0.35 ms per relay and second with 300 relays and 16,000 links: 3% of the surge's budget.
- The flood has 35,000 link handshakes, and a batch for every 15 deliveries, because its hold of 5 s allows no alignment. The handshakes alone take about half of the time that twice the speed of 8252bf8 would leave.
- Stored bytes did not change. Each relay keeps a payload of 1.1 kB per mover, padded so that it hides the number of addresses, and the uploads' files are collected up to 2 minutes after the release.
