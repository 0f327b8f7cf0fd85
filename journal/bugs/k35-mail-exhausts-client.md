# One mail crashed every sync, and many small ones blocked it

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A 74 KB mail with 7 million fields in the header of a MIME part ran a device with 2 GiB out of
memory at each `sync`. With over 2,097,152 waiting updates, `sync` failed and stored nothing.

**Cause:** The library's multipart reader has no header limit. The client listed the whole backlog with one
command, and failed at its bound.

**Fix:** Parts are split by the code that already split the envelope, and each header passes the same limit.
Wrapping the library's reader was rejected, because it reads ahead and hides where a header ends. A mailbox
with over 65,536 messages is listed in ranges of that many UIDs. The message count decides, and not UIDNEXT,
so that a gap in the UIDs costs a small mailbox no round trips.

**Tests:** `TestPartHeaderHasTheLimitsOfAnOuterHeader`, `TestHugeBacklogIsListedInPages`.

**Cost:** One round trip per 65,536 UIDs of such a backlog.
