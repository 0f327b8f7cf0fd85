# A date in the year 10000 blocked a mailbox

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a stranger's edit or reaction dated `31 Dec 9999 23:59:59 -1200`, every `sync` failed and
stored nothing. A plain message with that date broke every listing under `--json`.

**Cause:** `Date` was unbounded, and JSON cannot represent the year 10000. Any error while applying one mail
aborted the batch, as if the disk had failed.

**Fix:** A `Date` outside 1900 to 9000 counts as missing, and the store clamps the times that it reads, which
repairs existing profiles. Independently, the store marks its own failures with `ErrDatabase`. After any other
error or a panic, the transaction is repeated without the effects of that mail, which is kept (500 mails, 64
MiB, apart from unverified mail) and reported. Repeating was chosen over a savepoint per mail, which every
healthy mail would pay for. Nothing retries kept mail yet: a release that can read it has to set `is_due` in
its migration.

**Tests:** `TestDateOutOfRangeBreaksNeitherFetchNorJSON`, `TestMailThatCannotBeStoredIsKeptAndBlocksNoOther`.

**Cost:** Up to 64 MiB more in a profile. No format changes.

**Found in the review of this fix,** by another tester (a model): JSON cannot represent the zone `+2400`
either, so dates are now read as UTC. The new part splitter also refused a multipart without parts.
`TestEmptyMultipartAndExtremeZoneLeaveTheMessageUsable` covers both.
