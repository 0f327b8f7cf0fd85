# A crash after a restore gave Delta Chat the mail that it had deleted

**Found by** an independent test of restores with the real core. A join request from the backup brought a removed member back.

**Cause.** The crash skipped further UIDs. The app's cursor, which this copy of the relay had given it, then lay deep inside a gap, like one from another copy, and started a catch-up.

**Fix.** The relay stores the first UID that it shows after a wide gap. A cursor from there on is its own.

**Test.** `TestCursorFromThisCopyOfTheRelayStartsNoCatchUpAfterAFurtherSkip`.

**Cost.** One commit for each Delta Chat mailbox with mail after a restore. A connection that breaks after `SELECT` [still starts a catch-up](../../README.md#known-issues), since a new device would otherwise lose mail.
