# What a minimal relay does about running drains

**Problem.** `relay minimize` dropped the queued forwards of `relay forward` with exit status 0. The message stayed in a
mailbox that the user's app had removed. It also ended running drains without a word.

| Option | Result |
|---|---|
| Refuse while any forward is queued, in a backlog or refused | The first plan, dropped before it was built. A dead or refusing target would block the documented command for 30 days, and two earlier fault tests minimize in exactly that state. `--discard-queue` would then give up the forwards, and all other mail with them. |
| Copy the queue | Its rows refer to blobs of the old store, and to marks and receipts. Not built. |
| Let the drains run to their end on the minimal relay | The addresses would be active, and every path that ends a drain would leave one that takes mail for 10 years. It also breaks "accepts no mail". Not built. |
| Retire the address, but keep each target that lacks mail, with a backlog | Chosen. The minimal relay has all unfetched mail under its old UIDs, so the ordinary backlog code sends it, and the ordinary end of a drain removes the targets. |

A copied message used to count as imported, which is forwarded as unverified. It now keeps its source and its deduplication
key, so it goes out as it would have, and the target drops what it has.

Queued forwards of subscribers and of move links still refuse the command, as before. New mail for a drained address bounces from the
minimization on. A drain is promised only until the shutdown, and the operator now confirms that.

# Which tables are copied

Copying every table by default was rejected: rows refer to blobs, and the queue, push tokens and other relays' records would stay for 10
years. The test instead type-checks the relay's packages for constants of type `store.Table`, so a new table fails it until it is listed.
It also finds two tables with one number.
