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

**Why no fix exists without a new feature.** The app accepts an unsigned update only if the outer `From` equals the inner one, and a target accepts that `From` only with a valid signature of its domain.
Once the key is gone, a real forward and a forgery by the forwarding relay are the same bytes to the target. Sending the old key along proves nothing, and a cached key may have been withdrawn because it was stolen.
The owner would have to tell the new relay to trust the old one, and Delta Chat has no such request.
