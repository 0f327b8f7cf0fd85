# The first holder repeated a standby's forced release

**Found by** repeated runs of `scenarios/faults` under CPU contention, once in about 75.

**Symptom.** Two of a mover's record relays failed in turn for 10 minutes. The standby forced its release. Three minutes later the first holder got a
lease, and sent the whole set again.

**Cause.** A first holder with a lease queried only a relay that had been down itself. The standby had not yet reported.

**Fix.** A release that is 5 minutes late also queries if the holder has lacked a majority, or has seen another holder's claim.

**Tests.** `TestHolderThatHasLackedAMajorityAsksBeforeItSends`, `TestLateHolderAsksAfterAnotherHoldersClaim`. **Cost.** One query per recipient in those cases.
