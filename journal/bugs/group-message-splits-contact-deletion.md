# Siblings disagreed on a deleted contact after a group message

**Found by** an independent convergence test of linked devices, on real processes.

**Symptom.** The phone deleted Bob, and the laptop, offline, wrote to a group with him. Only the phone then listed Bob, and a move on the laptop left him out.

**Cause.** Writing renews `LastSeen` once a day, so the laptop had no trace of the later message. No digest covered whether a contact had returned.

**Fix.** A device that learns of a deletion looks at the user's later messages, also those to groups. The digest covers a contact's return.

**Test.** `TestGroupMessageAfterAnUnknownDeletionKeepsTheContactOnBothDevices`. **Cost.** One query per group for each deletion.
