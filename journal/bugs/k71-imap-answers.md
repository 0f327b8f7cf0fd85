# IMAP answers from a deposed leader; EXPUNGE keeps a deleted message

**Found by** two independent testers (models).

**Stale reads.** For up to two seconds after a partition, `NOOP`, `SEARCH` and `FETCH` on the old leader reported an empty mailbox, although the new one had confirmed mail. Only `SELECT` and `STATUS` confirmed the leadership. Now every command of a session with a login does, unless its handler is marked as not needing it. Test: `TestDeposedLeaderReportsNothingAboutTheMailbox`. It costs one Raft round per command on three nodes, and none on one.

**EXPUNGE.** A session's log of flagged mail starts as "everything", and was emptied although it covered mail that the session had not been told of. The open range now ends at the mailbox's last UID in that comparison. Test: `TestExpungeFindsMailThatAnotherSessionFlaggedBeforeItWasReported`.
