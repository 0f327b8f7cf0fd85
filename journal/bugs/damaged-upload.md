# One damaged byte kept an upload from all its contacts

**Found by** an independent tester (a model), on real processes.

**How it showed.** After one byte of the only holder's upload was inverted, 0 of 400 contacts had the update after 48 minutes,
although the device was online.

**Cause.** The holder gave recipients up only if their index was damaged. For damage elsewhere in the blob it logged an error, and
kept listing them as held. A device uploads only what is not held.

**Fix.** Both reads use one rule: a blob that no node can repair loses its recipients. The device's next check uploads them again.
Without the fix the test never ended, because the holder renewed its claim in a busy loop. A lease under which nothing can be read now
counts as failed, so the standby gets its turn while a repair is pending.

**Test.** `TestDamagedGroupIsGivenUpAndCanBeUploadedAgain`.

**Cost.** None. Without a standby, the repair still needs a device online.
