# A slow sibling's message reversed two earlier messages

**Found by** an independent tester (a model), in a record of runs with clock skew. A laptop wrote "first", the contact wrote concurrently, and the laptop wrote "second". A phone that was 90 minutes slow wrote "third". `history` then showed "first" last.

**Cause.** By its date, "first" was the author's next message after "third", so `moveSuccessors` moved it. "second" is an ancestor of "third", and stayed. "first" is none, because "second" names the concurrent message.

**Fix.** A row that follows only by its date stays if its author wrote an ancestor of the new row within the next hour. A row that names its predecessor still moves.

**Test.** `TestAnswerFollowsItsQuestion`, the cases "slow sibling after a concurrent message" and "slow sibling's answer overtakes". Only the first failed before.

**Cost.** Rows that are already reversed stay so. The tester's 260 violations were not all traced to this cause.

**Found in the review of this fix,** by another tester (a model): the rule also held back a row that was already sorted after that ancestor, so a late parent reversed a slow device's two messages.
It now applies only to a row that is sorted before the ancestor (the case "late parent of a slow sibling's messages").

**Open.** Without any delay, `computeSortTime` raises a slow device's second message to its first, and then lowers it to a sibling's message with a later date
(`TestKnownIssueConcurrentMessageReversesThoseOfASlowDevice`). dcdf494 keeps the two in order. No fix was attempted: a row does not say which of its author's devices wrote it.

**Also open,** found by another tester (a model) in a later record with 33 violations of the order; no fix was tried. A device that is 90 minutes slow dates its message just after an older one of its account,
so the next one counts as its successor and moves behind it (`TestKnownIssueSlowSiblingMovesAnEarlierMessage`). That explains 13 of them, and probably 6 more.
The other 14 follow a message whose parent had been deleted, and were not traced further.
