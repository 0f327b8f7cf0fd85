# Holder and standby both forced their release

**Found by** `scenarios/faults`, seeds 1, 1421420 and 1344272. With two of three record relays down, contacts got an update twice.

**Cause.** A holder wrote no claim unless a majority had answered, and forced its release whatever the remaining record relay showed.

**Fix.** A forced release claims on the record relay that answers, with a compare-and-swap. It replaces another holder's claim once that is 6 minutes old.
Holders that reach no common record relay can still both send.

**Rejected.** Claiming in every round would block a holder that reaches a majority. Waiting the 12 minutes of a takeover would miss the 30 minutes.

**Tests.** `TestForcedReleasesExcludeEachOtherOnTheRemainingRecordRelay`, `TestAbandonedClaimDelaysAForcedReleaseByOneTimeout`.

**Cost.** If a holder stops between that claim and its delivery, the other sends about 24 minutes after the change, instead of 19.
