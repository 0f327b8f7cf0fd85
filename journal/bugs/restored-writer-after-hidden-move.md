# A contact who restored a backup after a hidden move never got the list

**Found by** an independent check of recorded requests, on real processes.

**Symptom.** The contact had fetched the update, restored an older backup, and wrote to the old address on day 5. They kept that address.

**Cause.** A restored profile looks its contacts up, which a retired locator prevents. The mover repeated an update only for a message after day 20.

**Fix.** With a retired locator, a one-to-one message to a removed address repeats the update once it is dated past the update's deadline.

**Test.** `TestContactWhoRestoresABackupAfterAHiddenMoveGetsTheListByWriting`.

**Cost.** One repeat per version for a contact who writes without having fetched. A second restore gets no further one before day 20.
