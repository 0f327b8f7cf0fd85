# A delayed message rolled back the address of a key without a relay list

**Found by:** A known limit, listed by a review of the documents (a model).

**Symptom:** A contact wrote from a new address. Their older message then arrived, and mail went to the old
address again.

**Cause:** The address followed the last sighting, which is a time of arrival. Mail without protected headers
could also be replayed under a new outer Message-ID.

**Fix:** A contact has `described_at`, the creation time of the signature that last gave their address. Only a
later signature or vCard changes the address, and siblings merge by the same date. A stored date from the future
yields to a plausible one that is later than the last sighting.

**Rejected:** `Date` may come from the unsigned outer header. Clamping the date to the arrival would restore the
order of arrival for every sender with a fast clock.

**Remaining:** Of two addresses that sign in the same second, the first to arrive counts until the next message.

**Tests:** `TestOlderMessageDoesNotRollBackAnAddressOrAName`.

**Cost:** One column in profile schema 4, and an optional field in a synced contact.
