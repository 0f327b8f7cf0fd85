# Checking 140 million deliveries without a coordinator

## Problem

Reach is a statement about two users: the mover saved a list, and the contact's mailbox holds it. On 1,000 hosts they are almost never on the same one. The mover's final list is not known in advance either, because the client draws the new address at run time. Each host may write only about 50 kB, so that all results fit in 50 MB.

## Options

| Option | Size per host | Outcome |
|---|---|---|
| Ship the histories to one machine | Grows with the deliveries | Rejected. The checker takes 3.1 s and allocates 240 MB for a million deliveries (`BenchmarkCheckMillionDeliveries`), so the full event would need tens of gigabytes in one process. |
| Compare counts: expected on the movers' hosts, found on the contacts' | A few bytes | Rejected. A stale list counts as found, and a duplicate hides a loss. |
| Compare one sum of hashes over (mover, contact, final list) | 8 bytes | Detects any difference, but says neither how many nor which. A failed run of an hour would leave nothing to debug. |
| Invertible Bloom lookup table over the same triples | 224 cells of 28 bytes | Chosen. Matching entries cancel in the merge. A few differences are listed by mover and contact; many are still counted by the balance of the table. |

A property test removes 0 to 1,000 deliveries, spreads the users over 1 to 7 hosts, and gets the exact count every time. Pairs on one host skip the table and get a precise message, so a one-machine run loses nothing.

## What the contact's host cannot know

It lacks the time of the save and of the release. It uses the scheduled time, which is never later, so latencies across hosts are upper bounds and include any lag of the schedule. Deriving the time from the list's version was the first idea; the version has a resolution of one second and includes the number of changes, which is too coarse for a 5 s target.

Latencies are merged as histograms with buckets 4% wide. With every bucket from 1 ms to 3 years filled, a summary stayed below 45 kB. The test of that bound was deleted in d01b305.

## Crashes between a commit and its event

A killed client can have committed a change without recording it. That is exactly the case in which a defect sends no update, so the checker cannot depend on the event. The simulator records the old list before the call and the profile's list after the run, and the checker owes the contacts any difference.
