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

**The simulator's population changed with the product,** because it models the accounts that the product has created. With up to 13 relays it draws the same relays as before.
Accounts of earlier releases keep their random record relays, and gain nothing.

## Costs

A record relay keeps up to about 50,000 accounts of one other relay, where it had about 3,500 of the largest. That is an estimated 350 MB once all have moved.
It also sees more of the lookups of one relay's users, which are mixed with more others.
