# Watched lookups

## Problem

A device looked up each unreached contact on three record relays, at doubling intervals up to 15 minutes. After the death of a relay with
350,000 users there are 33 million such pairs, so up to 10 billion reads a day, and a late move took up to 15 minutes to find.
`scenarios/vostok-sudden-death` at `42790950` passed, with 1,403,451 deliveries and no exemption, but made about 690 record operations and 9.7 uploads per mover.

## Options

These were compared by counting. Only the chosen ones were built.

| Between the user's relay and the record relay | Outcome |
|---|---|
| Read each key once per interval for all users | Saves a factor of 3 only. The 296 small relays have about one user per key. |
| A public feed of all written keys | Needs no state, but shows every relay when an account's three record relays are written, also after a hidden move |
| A long poll | Each open request costs a heartbeat every 2 s, on up to 300 links |
| A notice from the record relay | Faster, but still needs a poll to detect a lost subscription, and doubles the requests of a surge |
| Subscriptions in memory, and a poll for written keys (chosen) | One cursor covers every loss: restart, restore, election, lost response |

| Between the device and its relay | Outcome |
|---|---|
| A long poll | Over HTTPS it takes a second connection. Over IMAP it ends after 25 s, which is 3,300 requests a second on a popular relay. |
| The record as mail | Takes a commit, and helps no offline device, which looks up at its next `sync` |
| An untagged IMAP response (chosen) | The watch lasts as long as the connection, so it needs no lease |

The relay never reads by itself. A notification only says that an answer may be outdated, and the device then repeats its ordinary lookup.
The backoff remains for lookups that fail or get no watch.

A subscribed key that is read again would be recognizable as cover, so cover now comes from keys that are not cached. A record relay
sees each key once instead of in the same group every 15 minutes.

## Results

In virtual time, 20 online movers each have 30 contacts who stay on the dead relay. Ten of those then move, 18 minutes apart.

| | `6e6ca0fa` | `d184688c` |
|---|---|---|
| Reads in the first hour | 37,334 | 3,152 |
| Reads in the second hour | 16,006 | 1,800 |
| Of those, for lookups | 14,206 | 0 |
| Polls in the second hour | | 1,207 |
| Reads in three hours with ten moves | 42,213 | 7,404 |
| Until all 20 know a move: mean, maximum | 10 min 21 s, 14 min 28 s | 23 s, 40 s |

The other 1,800 reads are those of release and progress records: six for each check of a device with a pending contact, and for each
status, which the harness reads every 7 minutes. They grow with the movers and not with the pairs, and were left.

On real processes, a quarter of `scenarios/vostok-sudden-death` with as many contacts per user made 119 record operations and 4.9 uploads per mover until the release.
It also made 150,000 polls. These grow with the pairs of relays, to at most about one a second each while lookups arrive.

## What went wrong

- **Prompt notifications are expensive.** Each contact that is found costs an upload and three signed writes. Changes for which no chat waits are
  therefore read together. The interval was first a minute, and is now 4.
- **Each notification and each received update ran the device's whole pass,** which took 28% of the clients' CPU time. It now wakes only if that can change something.
  With chat waiting for many contacts it still takes 20%, against 9% before watches.
- **A second own relay was never asked.** One that cannot connect out answers before the hedge delay, and that answer ended the exchange.
  The bug was older, and also affected locator writes. A new test showed it in 6 of 20 runs.
- **Notified lookups lengthened the backoff,** so an outage drove it to 15 minutes within three.
- **The device was woken only when the number of unreached contacts grew.** The timer had hidden the case in which one replaces another.
