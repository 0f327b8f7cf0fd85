# Pipelined FETCH commands count as downloads

**Found by** an independent tester (a model), in a review of the definition of fetched chat. A client wrote five `FETCH` commands in five TLS records, read nothing and disconnected. `relay minimize` kept one message of five.

**Cause.** Any command confirmed the earlier responses, unless it was already in the session's buffer, which holds one TLS record at most.

**Fix.** A `FETCH` confirms nothing, nor does a truncated command line. Looking into the socket before the response is sent was rejected: a pipelined command can still be in the network, or in the tunnel from another node.

**Test.** `TestFurtherFetchConfirmsNoDownload`.

**Cost.** A session lists up to 16,384 UIDs (64 KiB) instead of 2,048.

## Any other command confirmed it too

A client that sent `LOGOUT` in a later TLS record, without having read the response, still confirmed it. The message's delivery ID then joined the fetched index, so its sender would not have repeated it after a loss.
We first left this open: a client that has read the response sends the same bytes, and the kernel acknowledges them in both cases. Counting only a command that arrives after the response was written does not help either.

**Fix.** The guess is right only for a client that never pipelines, and Delta Chat names itself in `ID`. For any other client without linked devices, only a `STORE` of `\Seen` or `\Deleted` adds the ID,
also if the `FETCH` has set `\Seen` before. Requiring flags of Delta Chat too would keep every unread message from "safe to stop", and make senders repeat mail that the app has deleted.

**Tests.** `TestCommandPipelinedBehindAFetchConfirmsNoDownload`, `TestDownloadIsConfirmedByAFlagOrByTheNextCommandOfDeltaChat`.

**Cost.** Mail that another IMAP client has only peeked at counts as unfetched, and its sender repeats it after a move or a loss.

**What remains.** The `\Seen` that `FETCH BODY[]` sets before its response adds no ID, but still counts for the operator's status, as IMAP defines that flag.

## `relay minimize` no longer relies on the guess

Leaving a message out is irreversible once the original is deleted, so the command now trusts only `\Seen`, `\Deleted` and the cursors of linked devices. The copy has the same UID, so an app that has it fetches nothing again.
Only the status and its verdict still count a download. `TestOnlyADownloadCountsAsAFetch` now requires a downloaded message without a flag on the minimal relay, and the absence of a seen one.
The cost is the size of the mail that was downloaded, but neither read nor deleted.

## The converse: chat that Delta Chat has from another relay

With `bcc_self` and two relays, real Delta Chat downloads only the first copy and deletes neither. The second relay counted one unfetched message until the user had read it, and then none.
Without `bcc_self` it counted none. That errs on the safe side and stays: reading only a header is also what an app does just before it crashes.
