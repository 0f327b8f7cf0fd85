# Every backup fails if a key has a path like `../keys/dkim.key`

**Found by** an independent tester (a model), in a review of the check that a restored relay would start.

**Cause.** The check resolved every relative path against its copy of the settings, also that of a file which it had not copied.

**Fix.** A file outside the relay's directory is checked where it is. The copy and the check share one list of options.

**Test.** `TestBackupFindsAKeyOutsideTheDirectory`. **Cost.** None.
