# A holder's restore repeated the update in the standby's mailboxes

**Found by** an independent tester (a model) in the fix of K18, before any release had it.

**Cause.** A delivery to a mailbox on any holder counted as lost once no holder listed it as its own. A restored holder also
forgets its deliveries to the standby, which still has them.

**Fix.** The device remembers which holder had listed each withdrawn delivery. If that was another relay than the mailbox's, it stands.
A device that never saw that listing cannot tell, and still sends again.

**Test.** `TestRestoreOfAHolderRepeatsNothingOnTheStandby`. **Cost.** None.

**Open.** An independent tester (a model) then rolled back the standby too, which loses that update unnoticed: the holder's mark of it is gone.
Undoing this fix would cover only mailboxes on the standby, and repeat updates after every single restore, so we kept it.
`TestKnownIssueRollbackOfBothHoldersLosesAnUpdate` shows it. `relay restore` publishes its gap, and is not affected.
