# A Delta Chat test forwarded mail before the app's first SELECT

**Found by** a run of all tests on a busy machine: `TestMailIsForwardedAfterTheDomainOfItsAuthorHasLapsed` timed out once.

**Cause.** The driver waited for the core's connectivity, which an older transport already satisfies. The core's log shows that it first
selected the new mailbox after the forward, and so skipped it, as it does with any relay.

**Fix.** The driver also waits until the core has logged that first selection. No assertion changed.
