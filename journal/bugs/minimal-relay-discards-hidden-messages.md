# A minimal relay made Delta Chat discard hidden messages

**Found by** an independent test with the real Delta Chat core. A user with a second, working relay deleted a message for everyone. The contact kept it, and no chat showed an error.

**Cause.** To show the move link on a message, the minimal relay accepted the login and refused three mails a day with 550. The app then tries no other relay, and a deletion has no message to show that on.

**Fix.** It always refuses the login. The app keeps the message, and its connectivity view has the link.

**Tests.** `TestOnlyTheOwnerWithoutDevicesSeesTheLink`, `TestDeltaChatKeepsItsMessageAndMovesWithTheLinkOfAMinimalRelay`.

**Cost.** A user with no other relay sees a pending message instead of one with the link.
