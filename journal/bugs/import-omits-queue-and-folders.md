# The import omitted other folders and the outgoing queue

**Found by** a review of the documented limits.

**Folders.** Only `.DeltaChat` was merged into the INBOX. Now every folder is, except `Drafts`, `Junk` and `Trash`: apps would show what the user has discarded
or never sent as new mail. Those are still reported, and stay in the source. Importing them as `\Deleted` was rejected, since the next `EXPUNGE` would drop them without a report.

**The queue.** The import often gets only a copy of the mailboxes, so it cannot read Postfix's queue. The loss came from the documented step that stopped Postfix.
The step now closes only its ports. With real Postfix and a deferred message, `master_service_disable=inet` and a reload freed the port, and Postfix then delivered the message.
That was one scripted run, without a stock relay's filter.

**Test.** `TestImportMergesFoldersAndReportsDiscardedMail`. **Cost.** Archived and sent mail appears in the INBOX.
