# A restored device never learned a timer whose notice was deleted

**Found by** an independent test of restores: its messages never expired.

**Cause.** History brought a timer only with its notice, a new group or a deleted contact.

**Fix.** History that has a deleted message also has the timer of its chat, and the newer timer wins. An item per timer in the digest would have differed for ever from that of an earlier release.

**Test.** `TestRestoredDeviceLearnsATimerWhoseNoticeIsDeleted`.

**Cost.** About 100 bytes per chat in such history.
