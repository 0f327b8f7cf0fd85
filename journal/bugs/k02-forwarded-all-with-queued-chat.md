# A closing relay claimed to have forwarded chat that was still queued

**Found by** an independent tester (a model).

**Symptom.** The new relay was down, a forward waited in the closing relay's queue, and that relay died. The sender never sent the message again.

**Cause.** The claim counted the queue's entries with `IsForwarded`, which only slices have. It also ignored refusals. The ledger
compared the claim with the time of the submission, so a message that was stored after the claim counted as forwarded.

**Fix.** A stored counter has the drains of which a target has a backlog, or has not confirmed, has refused or has lost chat.
The claim requires zero. The ledger compares it with the time of the confirmation, or with the ticket's own `forwarded`.
A relay ignores a claim that comes with a new incarnation, until its marks show what the sender of the claim has kept.

**Not chosen.** Counting chat in the queue's tally: rows of earlier releases were not counted, and refusals leave the queue.

**Tests.** `TestAllIsForwardedOnlyOnceEveryTargetHasConfirmedAllChat`, `TestClosingRelayHasForwardedOnlyWhatItHadStoredBeforeItSaidSo`.

**Cost.** One failing target ended all claims of the relay, until [they named their exceptions](closing-relay-claims.md).
A shutdown with healthy targets causes 0 resends, as before (`TestCleanShutdownReopensNothing`).
`/progress` has the optional field `forwarded`.
