# A block on a stale device missed the contact's new address

**Found by** a fixer (a model) in virtual time, from a tester's lead. A contact moved, one device of the user then moved, and another blocked
the contact during the hold. The command succeeded, and the contact got the update.

**Cause.** Holders skip addresses. `contact block` told them before it had read the mailbox, so it named only the address that the contact had left.

**Fix.** On a device with siblings, it first merges the account record and, if the list has ever changed, reads the waiting mail, as a move does.

**Test.** `TestBlockOnAStaleSiblingCoversTheContactsNewAddress`. **Cost.** One record read and one fetch per command.

**Remains,** by reading: an address that the first device has imported or looked up, and has not yet mailed to its siblings. Only a tag per
contact would cover that, and would show holders which addresses belong together.
