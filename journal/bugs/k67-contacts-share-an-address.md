# K67: over 16 contacts at one address

**Found by** a review of the documents (a model). Sixteen contacts who list another's address could keep the update from its owner.

**How it showed.** It was worse than described. With 40 such contacts, `status` counted all 40 as refused, and each retry stored 16 more
copies: 80 after 45 minutes.

**Cause.** A mailbox accepts 16 key packets of one message, and a device put all recipients into one group. The holder learns of a
refusal by address, so it retried all of them.

**Fix.** A device starts a further group, with its own payload, for each 16 at one address. That had been rejected for fear of a flood,
without a measurement. It sends one copy per contact, which the retries exceeded within 20 minutes.

**Test.** `TestEveryContactAtASharedAddressIsReached`.

**Cost.** One more message for each further 16 such contacts. That exceeds the budget, and is **open**: `TestKnownIssueContactsAtASharedAddressExceedTheBudget`.
