# A growing relay showed as redundant one round trip early

**Found by** a run of the test suite under load. `TestReplaceRefusesBesideANodeThatMayBeAnOldImage` cut the leader's power as soon as
the three nodes showed as redundant, and the other two elected no leader in 60 s.

**Cause.** Raft promotes both learners through a joint configuration, which takes two entries. After the first, they reported
the role `follower`, although every majority still needed the first node. An operator who stopped that node in this moment stopped the relay until its return.

**Fix.** A node reports `learner` until it has applied the second entry.

**Test:** `TestNodeIsALearnerUntilItsPromotionHasLeftTheJointConfiguration`.
