# A late notice hid the current shutdown date

**Found by** an independent tester (a model). After an announcement, its withdrawal and a new one, at most 1 of 12 clients with full mailboxes warned of the current date.

**Cause.** Each deferred notice has its own backoff, and the client kept the last to arrive.

**Fix.** After each notice, the device asks the relay for the current one, as a restored device does. The mail applies until the relay answers, and the request survives a restart.
Ordering by `Date` was rejected: it has whole seconds, and a corrected clock would hide every later notice.

**Test.** `TestLateWithdrawalKeepsANewerShutdownNotice`.

**Cost.** One request per device and fetch with a notice. Delta Chat still gets each notice as a message with its own date.
