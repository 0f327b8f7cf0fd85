# A hidden move dropped the proof of an earlier relay

**Found by** an independent test of the fixes of drains, against 013c8072.

**Symptom.** After `move --no-forward`, a returning sibling logged in at the later owner of a relay that an earlier move had left, if that relay had no pin.

**Cause.** The hidden move makes all earlier removals unforwarded, and an overdue drain without forwarding asked for no proof.

**Fix.** Only an address whose own removal was without forwarding is exempt.

**Test.** `TestHiddenMoveKeepsTheProofOfAnEarlierRelayWithoutAPin`.

**Cost.** One request per overdue drain.
