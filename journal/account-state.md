# The account state

## Problem

Several devices change the relay list without seeing each other. Delta Chat merges per
address by timestamp and dates the signature with the latest change. That has two known
failures: two changes within a second get the same version, so a contact keeps the stale
list, and a wrong clock decides which change wins. The choices below follow from
counterexamples. The property test in `internal/client/account` checks them with clocks
that are a day apart.

## Order of changes

| Option | Counterexample |
|---|---|
| By time | A device that is a day ahead adds an address; no sibling can remove it until tomorrow |
| Vector clocks | None, but each change would carry the device set, and a total order is needed anyway |
| By the number of changes known when saving, then time (chosen) | None found |

The count is a Lamport clock that needs no state of its own. It also reveals concurrency:
the changes form one chain exactly if each count equals its index.

## A removed address can come back

Two devices each remove one of two addresses. The list must not be empty, so the second
removal is skipped, but its device has already started the drain. Without a way to stop
it, the only current address would be retired 30 days later. So there is `DELETE /drain`,
and both drain requests carry the list version, because the delayed `PUT` of the stale
device would otherwise restart the drain.

## Moving back

A move to a relay where the user has a draining address creates a new address. Reusing the
old one would race with its retirement, and would make the two relays forward to each
other. A move to a relay with a current address keeps that address, so a `move` that was
killed can simply be repeated.

## Changes that need no announcement

Replacing a dead record relay raises the version and must not cost a set of updates. The
first idea was to compare the announced version with the version of the list changes
alone. That is wrong: a state with such a replacement but without a concurrent move can
reach the same number, and the move would count as announced. Only replacements that were
saved with knowledge of every list change are left out. The price is one extra set if a
replacement is concurrent with a move.

## Time

The median of two clocks is ambiguous, and the lower one is taken: a version that is dated
too early still grows with the number of changes, while one that is dated too late can
exhaust the 32 bits. If the new relay agrees with the device, the old relay is not asked.
It may be dead, and the move would wait for its timeout. If they disagree, the record
relays vote too, because a dead old relay would otherwise leave only two clocks.

The correction was first measured only when saving a change. That left a hole: a sibling
whose clock is ahead takes an announcement over, finds it overdue and releases it after a
minute, in the middle of the burst. So each pass that acts on an announcement measures
first, which costs one request.
