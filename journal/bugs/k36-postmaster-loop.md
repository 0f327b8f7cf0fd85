# Two postmasters answer each other forever

**Found by** an independent tester (a model). A user asked one postmaster for its key, and drained the answer to another postmaster. The two then exchanged 340 to 400 messages a second, also after a restart.

**Cause.** Every password-encrypted mail counts as a key request, and the answer is password-encrypted too. Nothing bounded the answers.

**Fix.** `admitAnswer` precedes both kinds of answer. It refuses an author named `postmaster`, which ends the loop at its first step, also if the other relay runs an earlier release. It also allows one author 32 answers a day. That ends an exchange with any other program that returns encrypted mail, and bounds what replays of one request send to its author. Decrypting the request would have ended only the first loop.

**Tests.** `TestPostmasterDoesNotAnswerAPostmaster`, `TestPostmasterBoundsItsAnswersToOneAuthor`.

**Cost.** An address that has subscribed 16 times in a day waits 90 minutes for the next time. A restart resets the rate.
