# A device gave up a former address that still had mail

**Found by** an independent tester (a model), on real processes, in two ways.

- An operator suspended an account, its owner moved, and the account was resumed on day 34. The device never fetched it again. `dcdf494` did.
- Read errors hit 60 messages of a retired address during 55 syncs. The device got none of them.

**Cause.** The last fetch took the first refused login as final, although a suspension is refused like a deletion. It also counted every failure toward its limit of 50,
although each failed `FETCH` had shown that the mailbox existed and had mail.

**Fix.** Only failed logins count. A refusal is final only if the drain has not timed out, so a suspension is treated like an outage.
We did not change the relay's response code: Delta Chat and older relays would not have followed.

**Tests.** `TestAddressThatWasSuspendedFor30DaysIsFetched`, `TestFailuresAfterTheLoginGiveUpNoClosingMailbox`.

A second tester (a model) showed that `run` used up the 50 logins within hours. Its backoff for the last fetch now grows to a day
(`TestRunningDeviceWaitsDaysForARelayThatReturnsAfter30Days`), which can delay that fetch by a day.
The test first waited only 15 hours after the return, and so failed in 1 of 20 runs.

**Cost.** If a former relay refuses the account for 30 days, `sync` tries it up to 50 more times. One that accepts the login and fails every fetch is tried until `address forget`.

**Open.** A suspension that outlasts the 50 logins loses the mail, [as an outage does](late-relay-never-drains.md).

The backoff is not stored (from a review by reading, without a test). Each restart of `run` therefore uses about 16 of the 50 logins in its first day, and a device that restarts daily gives up after 3 to 4 days.
A relay that returns for only an hour can fall between two attempts.
