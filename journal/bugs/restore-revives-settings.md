# A restore revived a withdrawn notice, and lost subscriptions, blocks and the sign-up mode

**Found by** an independent fault test of restores.

**How it showed.** Users moved away, and the relay made itself minimal. A subscriber who changed relays got no drain. A closed sign-up was open, a blocked domain
delivered, and revoked invitations worked.

**Cause.** These values had no copies.

**Fix.** They have, as has the postmaster's key, which a backup can lack. The relay reads the settings before it serves. While a witness is outstanding it does not make
itself minimal, and until one has answered it retires no address and creates no key. The pages of `relay page` still have no copy: their loss harms no user.

**Test.** `TestRestoredRelayRecoversItsSettings`, `TestRestoredRelayRecoversALaterNotice`, `TestRestoredRelayFollowsALostSubscription`, `TestRestoredRelayNeitherClosesNorRetiresBeforeAWitnessHasAnswered`.

**Cost.** Three record writes per change. The blocks and the invitations are one record each, which limits their copies to about 5,000 domains and 2,500 invitations.

**Later.** A review found that one block or invitation, made before any witness had answered, replaced the whole lost list. Until that answer the store now only notes the
changed keys, and then merges them with the copy. A use of an invitation does not prevail, or it would undo a lost revocation. The copy of such a change waits for the answer
(`TestBlocksThatChangeBeforeAWitnessAnswersAreMergedWithTheLostOnes`). A witness that answers later, with a newer list than the first, is still overruled.
