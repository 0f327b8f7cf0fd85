# A full draining mailbox deleted the only copy of imported mail

**Found by** an independent tester (a model). After an import, a drain to a relay of dcdf494 or to the same relay, and new chat up to the quota, 5 of 5 imported messages were gone.

**Cause.** The drain's cursor passes mail that it skips or that a target refuses, and the eviction compared only UIDs. A device's uploaded copies had the same fault.

**Fix.** Such mail is evicted only once every linked device has it or, without one, an app has flagged it. The eviction continues behind it, so the drain keeps accepting mail.

At first the kept mail still counted against the quota, and a second tester (a model) showed that a mailbox full of it deferred all new chat. It now counts only against uploads.

**Tests.** `TestFullDrainKeepsImportedMailUntilAnAppHasIt`, `TestDrainFullOfImportedMailAcceptsNewChat`.

**Cost.** A draining mailbox can exceed its quota by the size of that mail, even if a target has it, and each eviction scans its entries.
