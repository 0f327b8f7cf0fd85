# A former relay whose HTTPS port failed was not fetched

**Found by** an independent comparison of moves with the previous release.

**Symptom.** After `move --no-forward`, mail stayed in the old mailbox while port 443 was unreachable, although IMAP worked.

**Cause.** [The proof of the relay's identity](../relay-identity.md), which precedes each login there, was available only over HTTPS.

**Fix.** The relay also signs a challenge over IMAP, before the login. A device asks there if HTTPS fails or takes a second.

**Tests.** `TestFormerRelayWithoutHTTPSIsFetched`, `TestLaterOwnerWithoutHTTPSGetsNoPassword`.

**Cost.** One more IMAP connection attempt per proof while HTTPS fails or is slow.
