# A stranger made an empty mailbox full for 3 years

**Found by** an independent test of guards. Junk updates with made-up IDs were fetched and acknowledged, and the mailbox then deferred all chat and updates.

**Cause.** Acknowledged IDs joined the fetched index without a limit, counted against the update quota, and blocked chat too.

**Fix.** The index has its own limit, which uploads already had: 2 million IDs, or a quarter of the update quota. At the limit its oldest rows go. It no longer counts against any quota, which also frees mailboxes that are blocked today.

**Rejected.** Recording no new IDs at the limit: each later message would be fetched, reported absent and sent again, without end. A minimum charge per slice only makes the attack slower.

**Test.** `TestFetchedIndexEvictsItsOldestIDsAndKeepsNoMailOut`.

**Cost.** A flood can evict honest IDs. A sender who still asks about one repeats that message once, and the device drops it.
