# `run` submitted during a download, and `send` before it had saved every file

**Found by:** An independent tester (a model), by reading the fix of [K44](k44-submission-before-fetch.md). Both tests below reproduced it.

**Symptom:** `run` submitted its queue 2 seconds into a download, so before a block or a removal that waited behind a large
file. A `send` with several files that was killed while it submitted the first had not saved the others.

**Cause:** One timeout covered both the check that the connection works and the wait for its mail. The command had no way
to read the mailbox but to send the first file.

**Fix:** Only the check has 2 seconds. The wait has the caller's timeout, as on a new connection, and ends with the
connection. `SendDrafts` reads, saves all drafts, and then submits.

**Tests:** `TestRunFinishesASlowFetchBeforeItSubmits`, `TestSendSavesEveryFileBeforeItSubmitsAny`.

**Cost:** What only `run` submits, as in `chat`, waits for a download in progress, for up to 10 minutes. One more method in the Go package.
