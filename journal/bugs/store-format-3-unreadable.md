# The mailboxes of dcdf494 did not open

**Found by** two independent testers (models), and by the upgrade tests once they covered dcdf494. It was never released.

**How it showed.** An upgraded relay refused to start ("row has version 2, expected 3"), or showed a mailbox as empty and
wrote new mail over the old. A backup of dcdf494 could not be restored.

**Cause.** The mailbox's rows changed after dcdf494, while the store's version stayed 3 and only format 2 was converted.
CI built only 7266670.

**Fix.** The store has version 4. The first start moves the old journal to runs, and then turns each state row into a header,
in bounded transactions. Old runs and packs are read as they are: copying each slice would need free space, and would have
to decide about damaged packs. A node's greeting has version 3, so an upgraded node leaves the leadership to one of dcdf494,
as it already did for 7266670.

**Tests.** `TestMailboxesOfStoreFormat3OpenWhole`, and in `test/cluster` the rolling upgrade, the partial upgrade, the disks
and the backup of each release.

**Cost.** No downgrade to dcdf494. The first start reads every mailbox's state once; that was not timed on a large store.
