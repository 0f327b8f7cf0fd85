# A drain could delete or fail to forward the only copy

**Found by** a model's reading of the documents. None of the four was shown on real processes.

| Suspicion | State |
|---|---|
| A draining mailbox deletes unfetched mail | By reading, the document was wrong. A full mailbox deletes only what a target or every linked device has, and the end of a drain only what every device has |
| A refused forward is reported to nobody | `status` shows refused chat. Refused updates went unnoticed, and are now shown and repeated: `TestRetryIncludesSlicesOnlyIfOneWasRefused` |
| A forward needs the author's DKIM signature | For a withdrawn key the relay signs in the author's place. It does so for [imported mail](imported-mail-not-forwarded.md) too |
| A restore loses a drain | Open while no device of the owner is online. Vostok senders repeat what the restore lost, and later mail waits at the old address. Repeating the order from the new relay would be a new protocol, and was not attempted |

`TestKnownIssueOldCopyServesWithoutAWitness` shows the open one. Only the devices knew that drain: the restored relay has no trace of it, and the new one was never told.
The mail is late, not lost, unless every device has forgotten the address. A closing relay [no longer claims](closing-relay-claims.md) to have forwarded the mail of a lost drain.
