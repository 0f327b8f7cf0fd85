# Forwarded chat was lost if the new relay lost it

**Found by** an independent tester (a model).

**Symptom.** A closing relay forwarded a message, and the new relay was restored from an earlier backup, before or after "safe to stop". Nobody repeated the message.

**Cause.** A loss that a mark revealed reached no drain. The sender took "forwarded" as final, and did not watch the relay that had the only copy.

**Fix.** A target remembers the queue's sequences of the chat that it confirmed. After a loss among them, the drain forwards the chat again that a linked device lacks (`drain/loss.go`).
In the ledger, a forward becomes an attempt without a ticket at each new address (`ledger/forward.go`), to which deaths and gaps apply as to any other.
That happens at the closing relay's claim and not at its death, since a minimized relay never dies. It happens once per attempt, since the claims of such a relay say nothing about later moves.

**Not chosen.** Resending after every shutdown repeats 30 days of chat for every mover. Lost slices are not forwarded again, because the target would store the others twice.

**Tests.** `TestUnfetchedChatThatATargetHasLostIsForwardedAgainOnce`, `TestForwardedChatIsSentAgainOnlyIfTheNewRelayLosesIt`, which also counts 0 resends after the shutdown alone.

**Cost.** A loss makes the relay read all drains, at most every 20 s, and so does a start. The target drops the repeats of what it kept. Profiles have the new outcome `forwarded` (schema 4).
