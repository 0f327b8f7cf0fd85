# A loss at the recipient's relay reached only the device with the ticket

**Found by** independent testers (models), and the fault soak, seed 5014.

**Symptom.** The recipient's relay was restored from a backup. The lost chat was not sent again if its sender had moved, if the sender's relay had died,
or if only a sibling was online.

**Cause.** Only the mark of the issuing relay revealed a loss, and only by ticket. A device asked a draining relay nothing unless a ticket was open.

**Fix.** A device asks a draining relay too. Each relay also records the gaps between its runs (`uptime/history.go`), other relays read them,
and `/progress` passes them on. `Facts.IsLostInGap` compares them with the period in which a message arrived. Only ages cross between machines.

**Why gaps.** The restore epoch misses a disk rollback. So do losses that marks reveal, if the only relay with a mark has died. But every start has a gap,
and a message that was confirmed inside one is lost, whoever noticed. Resending on any overlap with any gap would make each restart repeat the siblings' last
10 minutes, so an overlap suffices only once a restore or a mark has confirmed a loss. The confirmation changes the incarnation, which makes other relays read the gaps again.

**What failed.** Reading the gaps with a ping of its own added an empty batch to each first contact. They now follow the batch that shows a new incarnation.

An independent tester (a model) then lost chat in two more ways. A mark confirmed only the last gap, so a clean restart hid the rollback before it; it now confirms each gap
since it was stored (`TestSiblingNoticesARollbackThatACleanRestartFollows`). A sibling dated a message from its writing; the period now extends to the arrival of its
copy, if the sender still has that address (`TestSiblingNoticesTheLossOfAMessageThatWasWrittenOffline`).

**An early rollback.** The arrival of an attempt without a ticket is known only to within 10 minutes, so it was never certainly inside a gap
that ended sooner. If no surviving relay had a mark either, the message was lost. Once the relay that it went through does not work, such an attempt now
counts as lost if its submission is inside a gap (`TestSiblingNoticesAnEarlyRollbackAfterTheDeathOfItsRelay`). That also repeats what was submitted in the
last 10 minutes of a harmless outage: of four messages around a 2-minute restart, a sibling repeats 0 while its relay works and 1 after its death, against 0
and 0 before (`TestDeathOfTheOwnRelayRepeatsOnlyChatFromAnOutage`). A clean shutdown of the recipient's relay still causes 0.

**Open.** A message that was submitted before the old disk's last write, and arrived after it, is still lost in that case
(`TestKnownIssueRollbackLosesChatInTransitWithoutATicketOrMark`). Every surviving party then has the same state as after a restart that followed its
delivery, except the recipient's mailbox. Repeating all such messages is a resend without evidence; asking the mailbox needs receipts.

**An older relay.** A relay of an earlier release records no gaps, so only the device with the ticket noticed its restore. Its restore epoch has no date, and would
repeat 30 days of chat. But the sender's relay has the time of each lost message in its receipt, and that of the detection. It reports those periods as `lost_periods`,
which a device uses where it has no gaps (`TestSiblingNoticesTheRestoreOfAnEarlierRelease`). That takes a living sender's relay, as the ticket does. If a lost message had been
deferred for long, the account's other chat to that domain since then is repeated once.

**Tests.** `TestSenderWhoHasMovedSendsOnlyLostChatAgain`, `TestLossIsNoticedAfterTheDeathOfTheSendersRelay`, `TestSiblingSendsOnlyLostChatAgain`, each with a restore and a rollback.

**Cost.** Restarts that lose nothing cause 0 resends, as before (`TestRestartThatLosesNothingReopensNothing`). After a loss, each sibling repeats the lost messages
and those of the 10 minutes before. Any relay can falsely confirm the gaps since the last loss, which repeats the overlapping attempts without a ticket once. A step of a device's clock
shifts its attempts against the gaps. There is a new link request (7), a new row beside the expiry clock's, and the optional field `gaps`.
