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

## Cost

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
