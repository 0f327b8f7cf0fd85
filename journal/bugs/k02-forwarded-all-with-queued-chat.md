# A closing relay claimed to have forwarded chat that was still queued

**Found by** an independent tester (a model).

**Symptom.** The new relay was down, a forward waited in the closing relay's queue, and that relay died. The sender never sent the message again.

**Cause.** The claim counted the queue's entries with `IsForwarded`, which only slices have. It also ignored refusals. The ledger
compared the claim with the time of the submission, so a message that was stored after the claim counted as forwarded.

**Fix.** A stored counter has the drains of which a target has a backlog, or has not confirmed, has refused or has lost chat.
The claim requires zero. The ledger compares it with the time of the confirmation, or with the ticket's own `forwarded`.
A relay ignores a claim that comes with a new incarnation, until its marks show what the sender of the claim has kept.

**Not chosen.** Counting chat in the queue's tally: rows of earlier releases were not counted, and refusals leave the queue.

**Open.** The claim is one bit for the whole relay. It cannot cover a user who has moved and whose drain never started, since the relay
does not know of that move. Saying so per address would take a list of all movers to every other relay.

**Tests.** `TestAllIsForwardedOnlyOnceEveryTargetHasConfirmedAllChat`, `TestClosingRelayHasForwardedOnlyWhatItHadStoredBeforeItSaidSo`.

**Cost.** One target that stays dead, or one refused message that its recipient's devices never fetch, ends the claims of the relay. If that then stops,
senders repeat up to 30 days of chat to all who moved later. A shutdown with healthy targets causes 0 resends, as before (`TestCleanShutdownReopensNothing`).
`/progress` has the optional field `forwarded`.
