# Release under a lease

## Problem

At 7266670 one relay held an announcement, and a device had to be online to amend it, cancel it, or
upload it elsewhere. Each step ran once and was recorded as final. A mover whose relay died with all
devices off reached nobody, a relay that came back released a second set, and a contact who turned up
late was never reached.

## Options

Commit cd4a0ab has a model of seven designs in `prototypes/release-model`, with an exhaustive search and a
simulation. Second sets per 1,000 bursts:

| Fault | Ballots on a shared register | One holder, as before | Lease per version |
|---|---|---|---|
| The holder is paused | 38 | 45 | 9 |
| It comes back with an old disk | 32 | 137 | 18 |
| It cannot connect out | 266 | 0, but 33 late | 11 |
| Two record relays are down | 710 | 0 | 80 |
| Three faults | 194 | 39, and 80 missed | 35, and 40 missed |

Ballots were the first choice. The register was safe, but the search found eight faults in the rules around it.
With a lease, versions are immutable and a holder drops a recipient only on evidence, so amendments,
cancellations, ranks, redirects, repairs and receipts went. The relay keeps `/announcements/`, because
its operator upgrades before its users do.

## What the model did not show

| Found by | Fault | Now |
|---|---|---|
| Soak | A claim ended with its lease although a batch had no reply, so the standby sent again. A cluster run had 496 repeats in 14 million deliveries, probably for this reason. | The claim stays until the outcome is known or others may take over |
| Soak | A clean closure counted for contacts who had never left that relay | Only for those who had left by then |
| Soak | A holder delivered to its own mailboxes and then lost its disk. No mark covers that. | The device reopens the domain |
| Flood | An upload of 50,000 recipients was one transaction | Parts of 1,536 |
| Test | The holder published the release record after its reply, and could die in between | It goes with the account record, before the change is saved |
| Test | A sibling that had been off knew a contact only at a former address, and sent again | It fetches before it uploads. One that misses an intermediate address can still repeat an update. |

A step of the holder's clock can end a hold early. After a restart nothing tells it from an outage.

## Waits that added up

12 of 42 fresh seeds of `scenarios/faults` failed at 09b0179. A holder deferred to any newer version, even one whose
hold had just begun. Its counts of rounds were volatile, so a restart or a flapping destination restarted both the deferral
and the wait for a forced release. Since 025e570 the release record has due times, a holder defers only within a burst, and both
waits run concurrently from durable start times. The record also names the previous burst, because its holders may
not have read it before it was replaced. The gain on `scenarios/faults` was not measured by itself: the scenario got a stricter
final phase at the same time.

## Repeats in the surge (1767090)

A device redirected an update as soon as the contact's old relay missed one answer, although a batch could be in flight, and
took its own failed requests to a holder for that holder's death. Now only a death that a relay observes, or a reply, replaces a held address.
The same commit keeps a change `saved` until the standby has it (seed 60012 of the independent check).

## Generated bursts (9c6fc8c)

The device-side model of 7266670 went with its protocol. Its replacement generates bursts for the real clients in virtual time and
accepts no exemption. A run costs about 0.5 s, so the default is 6 seeds per class instead of 1,000; 60 per class were run once.

| Fault | Cause | Now |
|---|---|---|
| A device that returns on day 31 repeats updates: 1 of 60 seeds with a lease, 51 of 60 without | The upload had expired. With a lease, the fresh upload apparently looked like that of a restored holder. Our first guess, that restarted relays counted as dead, was wrong. | The holder keeps the newest upload's delivered tags: 0 and 12 of 60 |
| The same without a lease | A sibling's holder was down for 2 minutes | The device waits for it as for its own: 10 of 60 |
| The same without a lease | The holder's drain had ended, so nobody asked it | Retired addresses of the burst are asked: 0 of 60 |
| Two sets after `--no-forward` left one record relay | A crash between the upload and the one that supersedes the older version; `status` said `queued` | The change stays `saved` |

A stranger who writes to the old address gets the update, unlike at 7266670. That reveals nothing, since the certificate that they encrypt to opens
the locator. After `--retire-locator` it did leak: the filter covered only that version, and the next change reached the stranger.
Such a message now records no sighting.

## Soak at eebe105

| Seed | Cause | Now |
|---|---|---|
| 31330527 | Two versions on one relay deferred to a third that was never uploaded, and then both sent | The older leaves its recipients to the newer (c6ab0b8). On two different relays both still send. |
| 31340572 | The next burst's release record no longer skipped a contact's former address, which a cut-off standby still held | A version inherits those (c6ab0b8) |
| 31330607 | A sibling had lost a contact's update with a dead relay. Tags are per address, so it did not see that the contact was reached, and sent to the former one. | **Not fixed**, and not exempt. It needs a delivered tag per contact, or a lookup before such an upload. |
| 31330753 | Not analysed | **Not fixed** |

## Cost

[Later work](release-cost.md) tried to release without a report, and removed that again.

A tenth of the surge on 17 machines spent about 450 of 2,356 CPU-seconds on records and holders.
Signature checks were 64 of them, JSON 63, and most link frames were record traffic.

| Holder, per change without faults | First version | Now |
|---|---|---|
| Exchanges, each to the record relays named | 4 to three | 2 to two |
| Record operations | 18 | 6 |
| Signature checks at the record relays | 6 | 4 |

A compare-and-swap against the expected value makes the read before it unnecessary, and any two of three relays
intersect. Links carry records in binary. The queue signals the end of an attempt, which replaced polls after 1, 2 and 4 s.

Not done: checking a signature only when its record is first read. It would save about a third of the remaining 14
checks per change, but a relay would accept forged writes and have to keep the record that they replace.
An upload is also still stored twice, as groups and as queue entries.
