# A drain could not forward mail whose author's DKIM key was gone

**Found by** an independent tester (a model).

**Symptom.** The author's relay had died with its name server. The target deferred each forward, because it could not look up the key.

**Cause.** The relay signed in the author's place only for a key that was known to be withdrawn, never for one that stayed unavailable.

**Fix.** It also does so in a retry after 30 s, if its own lookup fails too.

**Open.** Delta Chat 2.62 discards an update whose outer `From` was replaced. Signed chat is not affected,
and an app that fetches the old address gets the original. A relay cannot tell such an update from chat. Keeping the `From` would let any relay
put mail with any author into any mailbox, unless the target knew which relays forward for its user. Delta Chat does not tell it, so that was not built.

**Test.** `TestForwardIsSignedAnewOnlyIfTheKeyOfItsAuthorStaysUnavailable`.

**Cost.** See [the faults of such forwards](renewed-forward.md).
