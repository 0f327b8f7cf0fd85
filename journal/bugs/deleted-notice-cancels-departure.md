# Deleting an unsent notice cancelled a departure

**Found by** an independent test of offline use: no member learned that the user had left.

**Cause.** Only the notice tells of a departure, or tells a removed member, and a deleted message is not sent.

**Fix.** The deletion is refused while one of them may lack the notice. An addition, a name and a timer are safe: the deletion itself carries them, as does every later message.

**Test.** `TestNoticeOfADepartureIsNotDeletedBeforeItsDelivery`.

**Cost.** With a dead relay among the members, or a stock relay of the user's own, the notice stays for up to a month.
