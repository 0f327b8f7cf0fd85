# A backup from before the first start restored with another `UIDVALIDITY`

**Found by** an independent tester (a model). Delta Chat answers a new value by skipping all waiting mail.

**Cause.** That store had no epoch, so the first start and the restore each drew the nonce of new accounts.

**Fix.** The backup of a stopped relay starts the first epoch if there is none. It leaves a store of an earlier format alone. Deriving the nonce from the keys was rejected: a relay whose store was deleted would reuse its UIDs under the same value.
A backup that already exists without an epoch cannot learn the nonce.

**Test.** `TestBackupBeforeTheFirstStartKeepsUIDValidity`.
