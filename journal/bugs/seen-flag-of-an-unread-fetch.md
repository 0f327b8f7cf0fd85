# The `\Seen` of an unread `FETCH` counted as a download

**Found by** a review of the fix for pipelined fetches. `relay status` showed no unfetched mail, and a minimal relay dropped the message.

**Cause.** RFC 3501 makes `FETCH BODY[]` set the flag before the response, and the counts took every `\Seen` for evidence.

**Fix.** One bit of the entry marks such a flag as unconfirmed. A `STORE` clears it, and so does a command other than `FETCH` that arrives after the whole message was sent.
The latter adds no delivery ID: a client may send it without having read the response, and the sender must then still repeat the message.
A closing relay still confirms a sender's retry on the flag alone: otherwise a client that reads and then just disconnects would cause a bounce.

**Tests.** `TestSeenFlagOfAFetchCountsOnlyAfterTheNextCommand`, `TestClosingRelayConfirmsARetryOnTheSeenFlagOfAFetch`. **Cost.** One more commit after a fetch without `PEEK`, which neither Vostok nor Delta Chat uses.
