# APPEND after EXPUNGE is acknowledged and not stored

**Found by** an independent tester (a model), who uploaded a message, expunged it, and uploaded it again.

**Cause.** The delivery record outlives the message by 45 days. That is right for a sender's retry, but an upload is its owner's request to have the message.

**Fix.** An upload is a repeat only while the mailbox has a copy without the flag `\Deleted`. The record just says whether to look. Nor does a record make a retired mailbox acknowledge an upload any more.

**Test.** `TestAppendStoresAMessageWhoseEarlierCopyIsDeleted`.

**Cost.** A repeated upload [looks up its copy](repeated-append-after-many-uids.md). If every device has acknowledged that, it is stored again, and devices drop it.
