# Repeats and second sets behind a slow relay

## Problem

The [surge on 500 machines](thousand-machines.md) had a slow leader, 777 repeated updates and 78 second versions of a burst. A later
sudden death at a tenth of the size, at `ede54cc1`, had 93 repeats with the same payload around a partition. The generated schedules had shown
almost none of this: their faults stop a host, and seldom delay one past a timer.

The causes of the first two are inferred, and those of the 93 come from two users' histories. Each cause was reproduced in virtual time before
its fix. All numbers below are from virtual time, so none says that the cluster's violations are gone.

| Cause | Schedule | Before | After | Commit |
|---|---|---|---|---|
| A forward waits for over 10 minutes | A partition or a latency of 8 minutes between the contact's two relays | 6 of 6 seeds repeat | 0 of 6 | `676a2bed` |
| The first holder lacks the third version | Three moves, then the last two relays have a latency of 8 s | 6 of 6 send two sets | 0 of 6 | `676a2bed` |
| The same | Three moves, then the contact's relay pauses for 20 minutes | 2 of 16 | 0 of 40 | `676a2bed` |
| An outage uses up a deferral | The same, and the third move cannot reach the first holder | 1 of 24 | 0 of 80 | `676a2bed` |
| A sibling uploads a former address | `older-version-keeps-a-new-address.txt` | 6 of 6 | 0 of 6 | `b66bc712` |
| A restored address is a new target | `restored-address-stays-a-drain-target.txt` | 6 of 6 | 0 of 6 | `b66bc712` |
| A probe overtakes a batch | `probe-overtakes-a-batch.txt` | 7 of 60 | 0 of 60 | `bbe3f73f` |

## A delayed forward

This was a limit, because waiting on the former relay's word would let it suppress the update. That argument was wrong for an ordinary move:
the relay knows the ID and the new address, so it can already forward junk under that ID, which the sender then finds stored. It holds after a hidden move.

| Option | Outcome |
|---|---|
| The new relay drops a second copy of an ID | Not built. The repeat would still load the slow relay, and each forward would need a scan of its mailbox. |
| Ask the former relay whether an address has a backlog | Not built. Anyone who knows the address could ask. |
| Index forwarded slices in the queue | Not built. It costs a row for each of 25 million forwards, when the relay is already behind. |
| Ask for a hash of the ID and the target, and answer from the stream's lag | Chosen. The answer is `retry_after`, so no format and no decision changed. |
| The same for a contact with a salt | Not built. A device does not store under which salt an address was listed, so it cannot tell whether the contact hides from that relay. That repeat is a [known issue](../README.md#known-issues). |

The first query goes to the current relay, and the former one is asked only after `absent`. Later queries go to the former relay first.

## An older version

A holder discards an older version for a newer one on its own disk. Otherwise it defers for 15 minutes and then sends, because Reach is due. With two holders
for each version, the third move of a burst left the first relay with only that timer.

| Option | Outcome |
|---|---|
| Defer while the newer holder is alive | Not built. A slow holder would make the older change late. |
| Put the newest payload into the release record | Not built. IDs and progress keys belong to a version too. |
| Upload to every relay that holds the burst | Chosen. It costs one more upload for each change after the second. |

The deferral remains for a holder that the device cannot reach. It had a race. If the contact's relay was marked down during a round, the upload
blocked without recording the pause, so the whole outage counted as waited.

A device that reaches neither holder cannot inherit their recipients either. If it could fetch no mail, it now looks all its contacts up before the
upload. Reading the earlier release record would narrow that to the contacts who have moved, but the change overwrites that record in its first request that
has a route. Naming the former addresses in the older upload would let its holder pair them.

## A probe that overtakes a batch

A mark says whether a batch has arrived, not whether it still will. The sender skipped the sections of an ended lease on the probe's word, while the batch waited for its
commit, or in a closed connection. In virtual time this needed an fsync of 400 ms; at 5 ms, 0 of 8 seeds showed it.

| Option | Outcome |
|---|---|
| The holder queries before it sends a skipped section | Not built. A slow receiver answers the query before it commits the batch, too. |
| An attempt number in the batch header | Not built. It changes the wire format. |
| Refuse a batch from another epoch than the last probe's | Written and replaced. A restarted sender with nothing pending does not probe, so its first batch would fail. |
| Serve probes and batches in turn, and refuse a settle version below the last probe's | Chosen. It costs the sender one commit after a failed batch of updates. |

## Smaller causes

- A removal that was saved offline took a target from the earlier drains. When the device restored that address, they forwarded all mail there again. They now keep
  their targets until the removal is verified. Leaving fetched updates out of every replay (`17a0925b`) is simpler, but the replay is what overtakes a delayed forward along a chain:
  4 of 4 seeds of `second-move-during-a-delayed-forward.txt` repeated. They are left out only if an earlier target stays.
- `sync` counted the outage of a former relay from the contact's move, although the update had arrived there later. It showed in 1 of 300 schedules with bursts and slow relays.
- A sibling that had missed one list of a contact added the newest addresses to an upload that had the missed one. An unrelated change moved the end of
  `siblings-learn-a-move-after-the-release.txt` to just before the release, and 36 of 40 seeds then repeated. The device now tests whether the tags of unknown addresses are that
  contact's, which left 6 of 60: an address that has just been sent is no longer listed, and its forward has not arrived. It therefore also waits around the release: 0 of 120.
  A release that is over 2 minutes late still has that gap of a few seconds.

## The load of late deliveries

A relay already answers for its own queue without asking the destination. The load had three other sources.

| Source | Now |
|---|---|
| After `retry_after`, a device asked again every 5 to 10 s without end | The usual backoff applies: at most 10 queries in 30 minutes, instead of 180 to 360 |
| A relay that was silent for 10 s made each contact with a held update there unreached, with three lookups and a watch | That takes an outage of 5 minutes, as for a receipt. Four contacts and an outage of 4 minutes: 0 lookups instead of 12. |
| A delayed forward made its contact unreached after 12 s | Six forwards that wait for 30 minutes: 6 lookups instead of 24, 4 polls instead of 208, and 114 queried IDs instead of 144, in one run each |

Chat that is queued for 10 s still causes a lookup, because its recipient may have left the slow relay. A user's second relay still asks the destination about
mail that the first has queued, which is how a relay that cannot connect out is bypassed. A domain that alternates between up and down restarts the backoff each time.
