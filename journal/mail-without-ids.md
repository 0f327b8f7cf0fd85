# Mail without a delivery ID

## Problem

No query finds chat or an update that an earlier release has delivered. It counted as handed over, so a restore of the recipient's
relay lost it, although `8252bf8` sent it again. Updates kept the first epoch that the device saw. That missed a loss before that epoch, and chat had nothing.

## Options

| Option | Outcome |
|---|---|
| Send all of it again with IDs at the upgrade | Not built. It repeats 30 days of chat and the last update of every user. |
| Keep the first epoch for chat too | Not built. It misses a loss before the device's first sync, and a backup from earlier in the same epoch. |
| A flag in the lineage for a store that has never lost data | Not built. A new relay looks like an erased one, so all mail of old clients to new relays would be repeated. |
| The age of the store as a field of its own | Not built. It changes the link, the queue's cache, the API and the profile, for data that is gone 30 days after the upgrade. |
| The time of the store's creation or last known loss as the lineage's last element | Chosen. It replaced the positions of updates. |

The chosen rule compares the sender's clock with the relay's, as `8252bf8` did, and only for this mail. A slow device repeats a message. A fast one can miss a loss
from before its first sync. A later loss that drops an epoch needs no clock: the device then stores the greatest origin.

A relay that had any loss under an earlier release takes the upgrade for its origin, so the recent mail to its users is repeated once.
Converting the stored gaps would spare that, but they are on another clock and `dcdf494` has none.

An update that was over 30 days old at the upgrade was at first closed without a look at the lineage, to spare 30 days of tracking. On real processes, a mover who
returned 40 days after a restore of the contact's relay then resent chat but not the update. Silent contacts fetch late, so age is no evidence, and such an update is now a handover like any other.
Closing it only for contacts who had moved since still lost it for one who had left a dead relay. Each such contact now gets one repeat.

## A rollback within a run

A snapshot of a running relay has the running epoch and generation, so neither the lineage nor a witness shows the rollback. It lost what an earlier client had sent since.
The relay's disk is the same as after a crash.

| Option | Outcome |
|---|---|
| Repeat all such chat at the upgrade | Not built. Delta Chat shows a message again that its user has deleted. |
| Keep the relay's position at the device's first survey | Not built. It misses a rollback before the device's upgrade, which is the usual order. |
| Renew the witnesses' generation every minute | Not built. It misses the last minute, and costs every relay 4,320 writes a day. |
| A peer's mark that is ahead proves the rollback | Not built. It misses mail within one relay. |
| A crash resets the origin | Not built. The first crash would repeat all mail from before the relay's upgrade, which every later snapshot has. |
| The start of the first run without a clean stop, as a second time in the lineage | Chosen. Only what an earlier client sends to an upgraded relay is repeated, once, and only if that relay has crashed. |

An empty file marks the run. A row would need a flush on a follower, and a commit at the stop would fail on a leader that has lost its term.

For an update, only the time of the change is known. One that an earlier holder delivered after the start of the crashed run, for a change from before it, is not repeated.
Neither is mail that a relay without a witness loses with a whole run, between two clean stops, before the sender's device has seen that run.
