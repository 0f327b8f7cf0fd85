# Removing a member who had just left kept the invite link

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Carol left, and Bob, who had not seen that, removed her. Alice's link still admitted her.

**Cause:** A link was withdrawn only if the membership changed.

**Fix:** A new notice of a removal also withdraws it if the stored entry came from that member. Withdrawing it at every notice was rejected: a late
one would void a link that was made after the removal was known.

**Test:** `TestRemovalOfAMemberWhoHasLeftWithdrawsTheLink`.

**Cost:** None.
