# A block showed a lost group message as delivered

**Found by** an independent test of the fix for the same bug in one-to-one chats.

**Cause.** A message counted as unconfirmed only if all its deliveries were cancelled. With one closed delivery beside a cancelled one, the rows were deleted, which reads as delivered.

**Fix.** A delivery that is cancelled after its submission, without evidence, keeps the rows and the state `unconfirmed`.

**Test.** `TestBlockLeavesAGroupMessageUnconfirmedThatAMemberMayLack`.
