# An outage of the sender's relay shifted its lost periods

**Found by** an independent tester (a model), on real processes. After an hour's outage of her own relay, a sender repeated ten messages that had followed the restore of a `dcdf494` relay. Our addition of `lost_periods` caused it.

**Cause.** Their ages were measured on the expiry clock, which counts at most 15 minutes of an outage.

**Fix.** The relay stores the uncounted part of its last 64 long outages, in a row that earlier releases ignore, and adds them (`TestConvertAgeAddsTheLaterOutages`).
