# A holder's restore repeated the update in the standby's mailboxes

**Found by** an independent tester (a model) in the fix of K18, before any release had it.

**Cause.** A delivery to a mailbox on any holder counted as lost once no holder listed it as its own. A restored holder also
forgets its deliveries to the standby, which still has them.

**Fix.** The device remembers which holder had listed each withdrawn delivery. If that was another relay than the mailbox's, it stands.
A device that never saw that listing cannot tell, and still sends again.

**Test.** `TestRestoreOfAHolderRepeatsNothingOnTheStandby`. **Cost.** None.

**A second rollback.** An independent tester (a model) then rolled back the standby too, which lost that update unnoticed: the holder's mark of it is gone.
Undoing this fix would cover only mailboxes on the standby, and repeat updates after every single restore, so we kept it.
`relay restore` publishes its gap as a loss, and is not affected.

A withdrawn delivery is now also void if any gap of its relay contains it: from a minute before the release until the device saw it
(`TestUpdateIsSentAgainAfterARollbackOfBothHolders`). A lossless restart repeats nothing (`TestRestartAfterARollbackOfTheHolderRepeatsNoUpdate`).
The rule does not cover every unmonitored delivery, because one without a mark can follow the start of a harmless gap by 5 minutes.

**Open** if no device has seen the holder list the delivery (`TestKnownIssueTwoUnobservedRollbacksLoseAnUpdate`). A device that returns after both rollbacks
finds the same state as if the contact's relay had been down at the release, and had got the update afterwards.
