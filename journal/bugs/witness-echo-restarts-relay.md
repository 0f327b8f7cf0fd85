# A witness that returned the written record restarted the relay without end

**Found by** an independent test of the guards, with a scripted relay as one of three witnesses.

**How it showed.** The witness answered each write with a conflict and the record of that write. The relay restarted its services over 100 times a second, and
skipped 65,536 UIDs each time. After 7 minutes no mailbox had a UID left.

**Cause.** `Publisher.publish` took any valid record with the store's own generation for that of a later copy.

**Fix.** A record with the ciphertext that the relay has just sealed is its own. The witness counts as silent, so it is replaced after a day. One node and three
share this code. A witness can now cause a restart only with a record that a later copy has really signed, and with each such record once, because the relay continues
above its generation. A limit on skips per run is therefore not needed, and would ignore a second real loss.

**Test.** `TestWitnessThatReturnsTheWrittenRecordShowsNoLaterCopy`.

**Cost.** None.
