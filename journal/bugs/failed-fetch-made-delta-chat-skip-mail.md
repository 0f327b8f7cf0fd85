# A failed `FETCH` made Delta Chat skip mail for good

**Found by** an independent tester (a model), with Delta Chat 2.62. One flipped bit on a leader cost that message and the later ones, although the repair took 70 ms.

**Cause.** Delta Chat does not look at a `FETCH`'s status, and continues at `UIDNEXT`. By its source, the end of the stream after a whole line also counts as a complete answer.
So a busy relay, a deposed leader and any `BYE` that crossed a `FETCH` could lose mail too.

**Fix.** A failed `FETCH` ends the session, and a session with a selected mailbox that the server ends stops inside a line, which the app reports as an error.

**Test.** `TestDeposedLeaderReportsNothingAboutTheMailbox`, which expected `NO` before.

**Cost.** A reconnection after each such failure.
