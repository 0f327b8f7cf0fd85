# The accounts of one relay share their record relays

## Problem

In [the surge on 500 machines](thousand-machines.md), the 296 small relays used half of the CPU time. Every account had drawn its three record relays from the
[whole list](record-relays.md), so each of the eight record requests of a mover went to a different relay. It woke that relay, and five of them
made it commit, with two fsyncs. Slots could join only what one relay sent to one other in 0.8 s, and for a small relay that is nothing.
Lookups had the same shape: a relay polled every record relay of the network for one or two keys.

## Options

| Option | Outcome |
|---|---|
| Longer slots | Not built. A device waits for each, and requests between small relays still have one member. |
| The holder writes the first records with its claim | Not built. It removes three of the eight requests, but a contact could not look the mover up for 12 minutes. |
| A move adopts the record relays of the new relay | Not built. Older certificates name the former ones, which would need the locator too. |
| The same three for all accounts of a relay | Not built. Two dead relays would delay every release of the event, and one small relay would keep 350,000 accounts. |
| The same twelve for each 200,000 accounts of a relay | Chosen |

Users move together because their relay closes, so they have their first relay in common. This is the idea of copysets: the expected number of users who lose two
of three record relays stays the same, and such a loss becomes rarer and larger. Two dead relays among the twelve affect 4.5% of those accounts.

The order of the list comes from a hash under the relay's secret. With a public hash, an attacker could register domains that rank first for a chosen relay.
It hashes the registered domain, or subdomains would give free attempts.

## Gain

`scenarios/surge-one-machine` with 100 relays, 30,000 accounts, a wave of 2 minutes and a hold of 130 s: 5,250 movers. One pair of simultaneous runs, seed 7301, at a load average of about 150. Both passed.

| | Random | Shared |
|---|---|---|
| Relay CPU-seconds | 237.8 | 210.0 |
| Commits | 35,797 | 20,406 |
| Commits in the arrival | 14,054 | 6,356 |
| Link frames | 304,049 | 231,702 |
| Polls in the release | 7,767 | 3,074 |

`scenarios/flood` with the seed 7303, in three alternating pairs of 93587952 and 8c47f8fc on 32 otherwise unused cores. All passed.

| | Random | Shared |
|---|---|---|
| Deliveries per relay CPU-second | 7,422; 8,672; 7,041 | 9,866; 6,190; 7,545 |
| Seconds for which the host delayed the cores | 14; 4; 304 | 6; 1,018; 214 |
| Commits | 38,430; 37,591; 37,922 | 20,008; 19,962; 17,970 |
| Context switches, thousands | 1,818; 1,775; 1,879 | 1,229; 1,672; 1,501 |
| Chat p99, s | 1.0; 2.4; 4.8 | 0.09; 26.8; 25.8 |

The commits halve in every run. **The medians of the speed differ by only 2%,** which is inside the spread: the host's delays decide them. The undisturbed run is 14% and 33% faster than the two undisturbed
ones before. The two disturbed runs had a far worse chat p99 than the disturbed one before, and we have not found out whether the busier record relays cause that.

**The simulator's population changed with the product,** because it models the accounts that the product has created. With up to 13 relays it draws the same relays as before.
**That is the best case:** every mover signed up on the closing relay, with this release, while the list did not change. Accounts of earlier releases and users who have moved in keep other record relays, and gain nothing.

## Costs

These are by arithmetic, for 300 relays and the 350,000 accounts of the closing one.

| | Random | Shared |
|---|---|---|
| Its accounts on one record relay | 3,500 | Up to 50,000, or about 350 MB once all have moved |
| Releases that two dead record relays delay by 6 minutes | 23, for any two | 9,100 for two of the twelve, and none for most pairs |
| Users who cannot be found after their relay and three record relays have died | 0.08 | 900 for three of the twelve, and none for most triples |
| Share of one user's lookups there that a record relay sees | 1% | Up to 25%, among more lookups of others |

Anyone who can sign up learns which twelve to attack, and the record relays in a certificate show where its owner signed up.

## What a review changed

- The first version (8c47f8fc) put the twelve into `/info` too. An account that replaces a record relay asks there, and would have had no other candidate once their quotas were full.
- A subscription took 128 bytes, and a record relay kept at most 262,144. After the sudden death of the largest relay, each of its record relays would get an estimated 1.5 million, and answer most lookups with a read.
  The subscribers of a key now share one entry and take 12 bytes each, so that case needs 24 MB of 32.
