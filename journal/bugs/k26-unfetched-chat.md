# "Safe to stop" is wrong, and `relay minimize` drops unfetched chat

**Found by** an independent tester (a model), in four ways.

| Chat counted as fetched | Now |
|---|---|
| After any login, even to the submission port | A mailbox without linked devices needs `\Seen`, `\Deleted`, or a recorded download |
| Once one of two linked devices had it | The lowest cursor counts |
| In `minimize`, once a relay had confirmed its forward, even a dead one | `minimize` trusts no forward |
| After an upgrade, while its forward was queued or refused | The conversion makes such a forward report to its drain |

**Downloads.** Delta Chat fetches with `BODY.PEEK[]`, so flags alone would keep the verdict unsafe while its mail is stored. An IMAP session lists the chat that it has sent whole, and reports it when the client sends a command after the response. A closed connection is no evidence. The note is written in the background, so a fetch still works on a full disk, and losing it errs on the safe side.

**One definition.** The status, the verdict and `minimize` all use `scanUnfetched`. The status leaves out what a reachable new address has. A stopped relay cannot know who is reachable, and the minimal relay runs for years, so `minimize` keeps that too. It also keeps the account's own mail that a sibling lacks, and the linked devices: without them, the first device to return would delete the mail of the others.

**Tests.** `TestOnlyADownloadCountsAsAFetch`, `TestMinimalRelayKeepsChatUntilEveryDeviceHasIt`, `TestMinimalRelayKeepsForwardedChat`, `TestForwardOfStoreFormat2ReportsToItsDrain`.

**Cost.** One more bit in a mailbox entry, and one shared commit per download without linked devices. Unflagged chat that was downloaded before the upgrade counts as unfetched.
