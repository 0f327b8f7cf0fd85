# The import put `Spam` and `INBOX.Trash` into the INBOX

**Found by** an independent tester (a model), as a lead. Apps would show discarded mail as new.

**Cause.** Only three names were omitted, and only at the top level.

**Fix.** The prefix `INBOX.` is ignored, and the list has the other usual English names. Maildir records no folder's use, so a translated name is still merged, which loses nothing.

**Test.** `TestImportMergesFoldersAndReportsDiscardedMail`.
