# An import into a restored relay reuses UIDs

**Found by** an independent tester (a model), in a review of the repeated import. A mailbox that was empty in the backup started again at UID 1. An account that the backup lacked continued at its source's next UID, which the lost commits had used.

**Cause.** The import removed the UID skip of a mailbox "without history", but a restored relay cannot know the history.

**Fix.** The skip is never removed, and is added to the source's next UID. Imported messages keep the source's UIDs.

**Tests.** `TestImportKeepsTheUIDSkipOfARestore`, `TestImportIntoARestoredRelayKeepsTheUIDsOfTheSource`.

**Cost.** An account that really is new to a restored relay gets the skip too, as one that signs up does.
