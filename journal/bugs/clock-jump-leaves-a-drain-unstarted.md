# A clock that was briefly a year ahead kept a move `saved` for 30 days

**Found by** repeated runs of `scenarios/faults` under CPU contention: 9 of 17 ended with "scheduled actions were unfinished".

**Symptom.** A device left a dead relay, and its clock jumped a year ahead before it had mailed the drain order. Ten minutes later the clock was
right again, but the change stayed `saved`, and no order was mailed.

**Cause.** The jump made the drain overdue and unstarted. Only the relay's proof, or 30 days of failures, ended that state.

**Fix.** An unstarted drain starts as usual whenever the clock is within 30 days of the removal again (`Drain.IsWronglyUnstarted`).

**Test.** `TestDrainOfADeadRelayIsOrderedOnceTheClockIsRightAgain`. **Cost.** None.
