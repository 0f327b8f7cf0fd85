# What a fault may excuse

## Problem

Some faults make a promise impossible: a one-node relay that loses its disk loses mail, and a device that cannot reach its outbox relay must send a second set. The checker has to tolerate exactly these, or it hides defects behind them.

## Options

| Option | Outcome |
|---|---|
| Excuse anything that overlaps any fault | In `scenarios/faults` some fault is in force almost throughout the first 35 minutes, so this excuses everything. Rejected. |
| Let the client report why it sent a second set | The product would judge itself. Rejected. |
| Derive the cause from the requests on the wire and from the faults on the relays and processes involved | Chosen. |

For each cause, a test has a history that gets the excuse and near misses that do not: the fault on another relay, no failed request, an online device that had time to cancel, a third set.

A fault on a client ends when its process starts, but the simulator then reads the mailboxes before it runs any device. In seed 2234492274 that took 2.6 simulated minutes, and left a device 49 s before the release. The checker counted the whole time as online and reported a violation. The 3 minutes now start at the device's own restart event.

The checker took a change to be missing from a set only if its version was greater. Of two concurrent changes, the missing one can have the lower version (seed 969896898). The versions at the two requests now show that case.

Deadlines are the exception. Any fault that can delay work restarts the 30 minutes for all users, because a delivery can depend on the record relays and on a chain of drains, which the history does not show. Under continuous faults, the deadline therefore tests recovery after the last one.

## Keeping the excuses small

In the scenario only one small one-node relay gets an old disk. Empty disks go to the three-node relay, which has no excuse. The largest count is `sender_offline_after_relay_loss`: an offline mover's update to a contact whose relay is dead waits until a device of the mover returns. That is a limit of the design, not of the checker.

## A save that is recorded twice

A restarted device that finds its change already made records its current version as saved. In seed 1203891049 that version came from a change of record relays, which is not announced, so the checker reported 23 contacts who had the right list. Such a save now owes the lowest version since which the history shows the same list. Asking the client for its required version would let the product judge itself.

## Lists that are merged in the audit

In six of about 300 seeds, two devices of an offline user changed the list and went offline without having met in the account record. In one of them, two of the three record relays were removed and the third was partitioned. The audit then ran both devices, which merged and announced a third list, and the checker demanded it from mailboxes that it had already read. It now requires each saved change in time, and the upload of the merged list.

At first the history did not show the record relays, so any fault on the user's relays or devices counted, and that hid a skipped write of the account record (seed 1617486575). Each write is now in the history with its path. The excuse needs, for every copy, a write that failed during a fault on that path. A request that the device ended early counts as failed, but only during such a fault, so a short timeout alone excuses nothing. The same evidence identifies a second set of devices that shared no copy while both outbox relays were healthy, which the checker used to report.

A client's old disk counted as an outage for the 12 minutes between the copy and the restore. It is now two outages, one per restart.

## Two errors of order

- Seed 3451851167: sends to a silent relay delayed a user's scheduled move by almost an hour, and the deadline for their incoming updates counted from the schedule. It now counts from no earlier than their first request.
- Seed 1617486578: the audit recorded a device before it ran the sibling that alone knew the newest address. Devices that made changes now sync first.

## Statistical test

Chunk membership and order must not depend on activity. Uploads in the fault scenario have about 14 recipients, too few for a verdict on one. Chi-squared statistics add up over uploads and over hosts, so each host reports two numbers per test. Squaring also keeps an order that ascends in one upload and descends in the next from cancelling.

## Missing updates that the history caused

- Seed 1877949798: a kill between the commit of a fetch and its event hid two updates, and the
  relay was down when the restarted process tried to read the mailbox. An excuse would have
  covered real losses too. The history now records an update before the commit, from the event
  `MessageDownloaded`.
- Seeds 34920546 and 1580947590: a contact went offline during faults of their record relays.
  The audit read the mailbox and then ran the contact's device, which told the mover the new
  address. That cancelled the excuse `recipient_offline_after_relay_loss`. Only what the mover
  learned before that device ran counts now.

## Two false reports of a second set

- Seed 4277297296: a device saved twice without merging, and a sibling's earlier change was missing from both lists. The checker looked only at the base of the last save. It now follows a chain of saves in which each base is exactly the previous version, which no merge leaves unchanged.
- Seed 3079572749: a relay's old disk lost a redirection, so it accepted the same identifier from a sibling. The contact got a third copy of one list. That copy is now allowed if the history has an upload inside the lost period and another after it.
