# What a restore, a removal and an offline block mean for other devices

Three known issues had each survived an attempted fix. In each, the devices lacked one fact.

## Which copy of a profile a removal means

Copies are equal byte for byte, and whichever syncs second takes the new ID, so a removal by ID extended to both.

| Option | Result |
|---|---|
| Remove neither if there are two | Tried in 278566e. The lost device that wrote the backup goes on working, silently. |
| Remove only the known ID | Removes the wrong copy whenever the original has taken the new ID, which is half of the cases. |
| Tell them apart by inode | Not built. Inode numbers change with a rollback in place, and on some mounts. |
| **Tell them apart by host name and directory** | A backup and a device's entry carry a digest of both. A copy is spared only if the other one matches the removal, and both were seen alive. |

A cloned machine, or a directory that has moved since the backup, matches both copies or neither. Both are then removed, as before.

## Whether a backup's invite link is still valid

A member's removal ended a link only on the device that had it, so a restore could revive it. Raising the shared revision instead voided
links that siblings had made since. The account state now counts such ends per group, and only restored links compare that count.
They are valid once half of the record's copies were read. Links to groups from older backups still end, because nothing counted their ends.
An end that the lost device never wrote to any relay is lost with it, like any other unsynced change.

## Mail that waits during an offline block

The blocking device discarded it, and siblings showed it, because they learn of the block from a later mail.

| Option | Result |
|---|---|
| The block applies from its publication everywhere | Shows mail that was written after the block, on the device that made it |
| A comparison lets the shown message win | The same, a day later |
| A comparison lets the discard win | Erases a message that the user may have read |
| **Spare what arrived before the block, while the block is unpublished** | Equals a block that fetches first. A fast clock shows only mail that the siblings show anyway. |

Mail that arrives between the block and its publication is still shown by the siblings alone. Agreement on it needs one of the rejected options.

## A link that was withdrawn offline

Only the lost device had the withdrawal, so a restore revived the link. Ending all links at a restore, as `8252bf8` did, breaks every printed one. Pausing them until the user confirms
loses the joins in between. The fault was that the command reported success for something that no relay had. It now fails unless most copies of the account record have the withdrawal,
and a restored device reads half of them before it answers.

## A profile directory that is put back

An only device read just its own relay's copy of the account record. If that relay had been down during an addition, a directory from before it never learned of the address. `sync` and the start of `run` now read the record
relays too, in the same exchange. We first spared `sync` those three requests between relays, but a user who only syncs then never fetched the added address. A move takes no further request.
`vostok restore` adds a sibling, and so always read all copies.
