# `history` put an answer before its question

**Found by:** Two independent testers (models), on real processes.

**Symptom:** An answer sorted first if its question arrived later, if it came from a slow sibling, or if a
deleted draft preceded the question.

**Cause:** A position was fixed at insertion. The author's order overrode the parent. The tombstone of a message
that never arrived sorted at the time of the fetch.

**Fix:** The parent is applied last. A late message moves the rows that reference it, and their authors' next
rows, behind itself; its own ancestors never move, which also ends cycles. A placeholder takes the position of
its deletion.

**Rejected:** Sorting at each read would scan the whole chat for one page.

**Remaining:** Rows that were stored before the upgrade keep their positions.

**Tests:** `TestAnswerFollowsItsQuestion`.

**Cost:** One index in profile schema 4, and one more query per stored message.
