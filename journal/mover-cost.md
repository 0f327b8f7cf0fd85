# What a mover costs, step by step

## Problem

The whole surge at cc416306's code took 10,573 relay CPU-seconds, which is 30 ms per mover against a target of 16. Its profiles cover 27 ms.
Each sample is charged here to the first step that its stack names, in ms per mover.

| Step | Ten large nodes | 296 small relays |
|---|---|---|
| TLS handshakes, with those of links | 1.05 | 0.72 |
| HTTP and IMAP, without their handlers; the reads of accepted links are among them | 1.86 | 1.81 |
| Sign-up | 0.16 | 0.10 |
| Record exchanges of devices | 0.53 | 0.25 |
| Storing, reading and sending records | 0.22 | 1.01 |
| Uploads | 0.81 | 0.42 |
| The holder's rounds | 0.78 | 0.31 |
| Listings, queries and lookups | 0.59 | 0.45 |
| Deliveries: queue, batches and mailboxes | 1.53 | 1.59 |
| Commits, fsyncs and Raft | 3.01 | 3.00 |
| Link frames and the scheduler | 1.05 | 2.27 |
| Garbage collection | 1.26 | 0.51 |
| The profiler | 0.60 | 0.19 |
| Other | 0.63 | 0.41 |

No handler of a move has more than 5%. Records looked small too, but they caused many of the small relays' commits, frames and wake-ups.
[Sharing the record relays](shared-record-relays.md) removes 43 to 53% of the commits on one machine. The changes below are each about 1% or less.

## Changes

The estimates are from those profiles. **No gain in CPU time was measured for them.** One pair of simultaneous runs, e6171016 against 648d1e38 with 100 relays, met a load average above 300,
and about 2,850 attempts of a change failed in each. They took 246.5 and 249.0 CPU-seconds, with 123,308 and 101,728 signature checks.

| Change | Commit | Measured alone | Estimate, in CPU-seconds of the surge |
|---|---|---|---|
| A holder's read of its own release record needs no verification | 825e6dfa | Nothing. It removes three checks per release. | 50 |
| The upload has the same sealed records as the change, and the relay remembers what it has verified | 78c916ae, aa9c0a71 | Checks per move from 5 to 3 in virtual time. The counter had missed one, and showed 4. | 70 |
| A running device reads no records through a draining relay without uploads, or if only it and one holder write them. It asks for each domain's state once per pass. | d7fa1c76 | Nothing | 100 |
| Requests are decoded with the `encoding/json` of Go 1.27, from its mirror module | 1c3ba979 | 102 to 119 µs to 48 for a document like a move's exchange. The program grows by about 1 MB. | 90 |
| An upload of up to 64 KiB uses an open IMAP connection | 648d1e38 | One HTTPS request less in the second move of a burst | 100, in handshakes |

The later run of that pair had **one repeated update, which was not traced**: one mailbox had two payloads of one version. Both users were offline and had moved three times, the sender on two devices.
The changes were minutes late, with a hold of 130 s. A change and a sync still make all record reads, so the third line is an unlikely cause. 400 generated schedules had no violation.

## Not built

| Option | Why |
|---|---|
| No verification when a relay replaces the unverified record that it has just written | An estimated 45 CPU-seconds. That relay could then erase the record, which `TestForgeryOfADishonestAuthenticatingRelayDecidesNoAnswer` forbids. [Keeping the replaced record](closing-relay-and-records.md) solves that. |
| A binary record exchange for devices | It needs a negotiation with earlier relays, for about 35 CPU-seconds beyond the faster JSON. |
| A delay before a running device uploads a contact's new address | The device may stop meanwhile, and the relay already batches its wake-ups. |
| The sign-up in place of the first `/info` | About 40 CPU-seconds. It would create an account before the device knows whether a sibling has moved. |
| One slot for all record relays | About 40 CPU-seconds, and all movers of a relay would then upload at the same instant. |

## What the profile shows next

A mover still costs two handshakes, four HTTPS requests, six IMAP commands and 8 to 11 transactions.

1. Handshakes, sockets and request parsing are about 5 ms. Only a protocol with one request per relay would halve that, and the old relay's connection must stay for the waiting mail.
2. A later change of a burst uploads the whole set to up to three relays, and reads six records through each. The hold had 66,000 uploads for about 35,000 such changes and the last arrivals.
3. Finding an account's uploads is a scan of Pebble, which no bloom filter shortens: about 110 CPU-seconds. An index row would change the store's format.
4. The record relays of a large relay now keep enough rows to compact them. That cost is not measured.
