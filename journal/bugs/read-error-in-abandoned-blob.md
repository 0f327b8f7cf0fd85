# A read error gave up intact updates beside accepted damage

**Found by** an independent tester (a model). After `accept-damage` for one flipped bit, a backup during a transient `EIO` elsewhere in that pack succeeded, and restored 34 of 74 readable updates.

**Cause.** The mark of an abandoned blob covered all its blocks. A checkpoint zeroed each unreadable one, and a read reported it as lost, so that a client got a damage notice for an intact update.

**Fix.** The mark lists the blocks that were unreadable when the operator gave the blob up. A read error in another block is new damage: it is reported, quarantines its message, and fails a backup.
Earlier releases only test whether the row exists, and their empty row lists no block.

**Test.** `TestReadErrorInAnAbandonedBlobIsNewDamage`.

**Cost.** A bad sector that an earlier release accepted needs `accept-damage` once more. A failed read of an abandoned blob is repeated block by block.
