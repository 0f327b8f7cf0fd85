# An update was repeated while the contact's first address forwarded it

**Found by** 2 of 8,000 fresh seeds in virtual time.

**Symptom.** A contact moved from A to B, B died, and they moved to C. Their mailbox on C got one update twice.

**Cause.** The update went to A, which forwarded it, so the sender's receipt was from B. When C lacked the update, the sender waited only for
a forward from the address of the receipt. B was dead, so it sent the update again at once. But a drain forwards straight to the newest list, and A did so a second later.

**Fix.** The sender also waits for each former address to which a holder has delivered the update, while its relay runs.
With 80 values of the scheduler's seed, the two schedules failed 25 times before, and never after.

**Cost.** If that address no longer forwards, the resend comes 10 to 13 minutes later, as it does after a single move.

**Tests.** `first-address-forwards-past-a-dead-relay.txt`, and two cases of the ledger's table.
