# The import omits other folders and the outgoing queue (open)

**Found by** a review of the documented limits.

**Folders.** `TestKnownIssueImportOmitsOtherFolders` shows it. The import reports them, and exits with 1. Merging them into the only mailbox, as for `.DeltaChat`, was considered and rejected: apps would show trash, spam and drafts as new mail.

**The queue.** The import gets only the mailbox directory, often as a copy on another machine, so it can neither read Postfix's queue nor refuse while that has mail. For the same reason no test of the importer can show it. `docs/switching.md` has the step that empties the queue first.
