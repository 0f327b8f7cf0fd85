# `node shrink` and `node detach` kept a damaged or missing store

**Found by** an independent tester (a model). `shrink` retired the only intact copies of a message. `detach` made an empty relay of
a store that was not mounted, and hid lost log entries; in both cases anyone could take an address.

**Cause.** Neither command looked at what would remain.

**Fix.** `shrink` scrubs and repairs first, and refuses while a peer may have what it cannot read. `detach` refuses a store that no
relay has served from. A node notes durably that its log lost entries, until it has caught up, and `detach` turns that note into
a reported loss. Looking only at the damage found by `detach` itself would miss the usual order, in which the survivor has been
started once.

**Tests.** `TestShrinkingRepairsTheRemainingCopyFirst`, `TestDetachRefusesAMissingOrEmptyStore`,
`TestDetachReportsLostEntriesUnlessTheNodeHasCaughtUp`.

**Cost.** `shrink` and `cancel` read the whole store once.
