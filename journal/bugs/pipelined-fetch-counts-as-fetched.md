# Pipelined FETCH commands count as downloads

**Found by** an independent tester (a model), in a review of the definition of fetched chat. A client wrote five `FETCH` commands in five TLS records, read nothing and disconnected. `relay minimize` kept one message of five.

**Cause.** Any command confirmed the earlier responses, unless it was already in the session's buffer, which holds one TLS record at most.

**Fix.** A `FETCH` confirms nothing, nor does a truncated command line. Looking into the socket before the response is sent was rejected: a pipelined command can still be in the network, or in the tunnel from another node.

**What remains.** IMAP has no acknowledgement. A client that sends another kind of command in a later TLS record, without having read the response, still confirms it.

**Test.** `TestFurtherFetchConfirmsNoDownload`.

**Cost.** A session lists up to 16,384 UIDs (64 KiB) instead of 2,048.

**Why the rest stays open.** `TestKnownIssueCommandPipelinedBehindAFetchConfirmsIt` sends `FETCH` and `LOGOUT` without reading the message. `TestOnlyADownloadCountsAsAFetch` sends the same two commands, has read it,
and requires the opposite result. The kernel acknowledges the bytes in both, so no rule passes both. Counting only `\Seen` and `\Deleted` would keep every unread message from "safe to stop" for ever.

Counting only a command that arrives after the response was written does not help: the test's `LOGOUT` does. In a mailbox without linked devices the same guess also adds the
message's delivery ID to the fetched index. The message stays in the mailbox, so it is lost only if the relay then loses it too.

## `relay minimize` no longer relies on the guess

Leaving a message out is irreversible once the original is deleted, so the command now trusts only `\Seen`, `\Deleted` and the cursors of linked devices. The copy has the same UID, so an app that has it fetches nothing again.
Only the status and its verdict still count a download. `TestOnlyADownloadCountsAsAFetch` now requires a downloaded message without a flag on the minimal relay, and the absence of a seen one.
The cost is the size of the mail that was downloaded, but neither read nor deleted.

## The converse: chat that Delta Chat has from another relay

With `bcc_self` and two relays, real Delta Chat downloads only the first copy and deletes neither. The second relay counted one unfetched message until the user had read it, and then none.
Without `bcc_self` it counted none. That errs on the safe side and stays: reading only a header is also what an app does just before it crashes.
