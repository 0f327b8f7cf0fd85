# A restored profile assigned used message IDs

**Found by** an independent test of a script that pages with `inbox --after`, and missed new mail.

**Cause.** IDs continued from the backup's greatest.

**Fix.** A restore that replaces the original skips 1,000,000 IDs, and 100 for each second since the backup's last message, so that a second restore also passes the first. So does a profile that finds itself to be an outdated copy. The search index stores no block for the gap.

**Test.** `TestRestoredProfileAssignsNoUsedMessageID`.

**Cost.** IDs have 7 to 10 digits after a restore. Each insertion reads one more row.
