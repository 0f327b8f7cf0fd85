# Mail that release dcdf494 had queued was never delivered

**Found by** two independent testers (models), in the unreleased commit 26255ff.

**Symptom.** After an upgrade the log said "decode queue entry: corrupt row". The queued mail stayed, and blocked later mail to its domain.

**Cause.** The layouts of entries and receipts changed under the same version, and log rows that name a blob were no longer known.

**Fix.** The new layouts are version 2, and the old ones are read where they are (`queue/version1.go`). A migration would have had to
rewrite rows that mostly leave within seconds. Reading the rest of that commit's changes to the queue, federation, links and API showed no other such change.

**Test.** `TestRowsOfVersion1AreDelivered`, on rows that dcdf494 wrote.

**Cost.** The format version. Reading an old receipt takes a scan.
