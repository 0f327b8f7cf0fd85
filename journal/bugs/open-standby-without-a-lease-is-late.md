# A standby without a lease is seconds late

**Found by** a fresh seed in virtual time. **Open, and not traced to its cause.**

The mover had two addresses and no record relays. From just before the release, the first holder could not reach one contact's relay. The standby delivered that update
18 minutes after the release, up to 35 s past the deadline, in 14 of 16 runs. That equals a takeover of 12 minutes and a forced release of 6, but we have not confirmed it.

It was in time in all 8 runs with record relays, and in all 8 without a second contact who adds an address two minutes after the release. Six minutes after, that addition does no harm.

**Test.** `TestKnownIssueStandbyWithoutALeaseIsLateAfterAFurtherUpload`.
