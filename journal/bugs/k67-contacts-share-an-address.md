# K67: over 16 contacts at one address

**Found by** a review of the documents (a model). Sixteen contacts who list another's address could keep the update from its owner.

**How it showed.** It was worse than described. With 40 such contacts, `status` counted all 40 as refused, and each retry stored 16 more
copies: 80 after 45 minutes.

**Cause.** A mailbox accepts 16 key packets of one message, and a device put all recipients into one group. The holder learns of a
refusal by address, so it retried all of them.

**Fix.** A device starts a further group, with its own payload, for each 16 at one address. That had been rejected for fear of a flood,
without a measurement. It sends one copy per contact, which the retries exceeded within 20 minutes.

One more message for each 16 such contacts exceeded the budget of one per 200. So a mailbox now takes 200 key packets of one message. The quota charges
each slice its full size, so a flood fills no more of a mailbox than before, but one update that repeats an address now stores 200 slices instead of 16.

**Test.** `TestContactsAtASharedAddressAreReachedWithinTheBudget`.
