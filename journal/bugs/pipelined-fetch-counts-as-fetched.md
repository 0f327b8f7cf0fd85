# Pipelined FETCH commands count as downloads

**Found by** an independent tester (a model), in a review of the definition of fetched chat. A client wrote five `FETCH` commands in five TLS records, read nothing and disconnected. `relay minimize` kept one message of five.

**Cause.** Any command confirmed the earlier responses, unless it was already in the session's buffer, which holds one TLS record at most.

**Fix.** A `FETCH` confirms nothing, nor does a truncated command line. Looking into the socket before the response is sent was rejected: a pipelined command can still be in the network, or in the tunnel from another node.

**What remains.** IMAP has no acknowledgement. A client that sends another kind of command in a later TLS record, without having read the response, still confirms it.

**Test.** `TestFurtherFetchConfirmsNoDownload`.

**Cost.** A session lists up to 16,384 UIDs (64 KiB) instead of 2,048.
