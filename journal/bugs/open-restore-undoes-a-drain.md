# A drain that restarts after a restore repeats an update

**Found by** 1 of 8,000 fresh seeds in virtual time. **Open.**

A relay without a witness was restored to before a contact's move. It then stored an update and forwarded nothing, so the sender had to send it again to the new address.
The contact's next login restarted the drain, whose backlog added a second copy. The schedule fails with all of 20 values of the scheduler's seed.

| Option | Result |
|---|---|
| Let the checker apply the limit for a restored relay while the drain is missing | Built, and refused by a second reader (a model): the restore had not lost that update, and the rule would excuse any repeat while the contact's devices are off. |
| The device fetches and acknowledges the old mailbox before it restarts the drain | Not built. It does not help while a sibling is offline. |
| A restarted drain leaves out the stored updates | Not built. The relay cannot tell it from a first drain without a new field in the request. |

**Test.** `known-issues/restore-undoes-a-drain-before-the-change.txt`.
