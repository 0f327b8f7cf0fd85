# After a restore, somebody else got a lost address

**Found by** an independent fault test of restores.

**How it showed.** A stranger signed up with a lost name 32 days after the restore, or at once while one witness of three was down (13 of 24 addresses), or while all were.
`relay account create` gave such a name away too, and `ban` and `forward` answered "no such account".

**Cause.** Only a login looked a missing account up, only for 30 days, and it took silence for absence.

**Fix.** A loss is recorded for good. Every login and every command of the operator looks a missing account up, and a chosen name is deferred until all witnesses
have answered; see [the design](../recovery-from-witnesses.md). An issued address has no copy of its password, so a command creates its account with a marker that accepts any password
that the relay has issued for it. The offline `relay import` asks no witness: it creates only the names of the stock relay, whose owners had them first.

**Test.** `TestLostAddressIsNeverGivenAway`, `TestRestoredRelayWithoutAnAnswerDefersOnlyChosenNames`, `TestOperatorBansAndForwardsLostAccounts`, `TestSilentWitnessIsGivenUpOnlyWhileAnotherAnswers`.

**Cost.** On a relay that has ever lost commits, each sign-up reads four records on each witness. Chosen names are deferred while one of those witnesses is silent, for up to 7 days.
