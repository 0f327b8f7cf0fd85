# `move --wait` never ended with thousands of failing addresses

**Found by** an independent test at the limits.

**Symptom.** With 4,999 missing mailboxes, the state stayed `released`.

**Cause.** The holder kept 2,048 exceptions per upload. The device took every other failed address for one that was on its way.

**Fix.** The holder keeps an exception for every failed recipient, and bounds only the destinations' texts. It can therefore poll every address, and the special retry at the bound is gone.

**Test.** `TestEveryFailedRecipientHasAnException`.

**Cost.** About 50 bytes per further failed address, in the upload's row and in its status.
