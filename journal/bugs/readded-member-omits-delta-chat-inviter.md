# A user whom a returned Delta Chat member added left that member out

**Found by** an independent test with Delta Chat core.

**Cause.** Delta Chat does not list a message's sender, so her entry had the timestamp 0, and lost against her removal from the user's earlier membership.

**Fix.** The user's addition dates its sender above a stored removal, unless that is later than the addition.

**Test.** `TestAdditionByADeltaChatMemberReversesTheirEarlierRemoval`.

**Cost.** None.
