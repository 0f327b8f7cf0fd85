# A deferred update waited six hours after its mailbox had returned

**Found by** `scenarios/faults`, seed 1, in two of about 100 runs.

**How it showed.** A relay lost a new account with its disk, and deferred the update until the owner's next login, ten days later.
The holder had tried minutes before that login, and the run ended without the update.

**Cause.** After the first day, a holder backs off for six hours, because a relay defers updates to deleted accounts too.

| Option | Outcome |
|---|---|
| Retry every 25 minutes for 30 days | Most uploads name a deleted account, and would take about 1,700 leases instead of under 200 |
| An online device repeats the upload, which shortens the wait | The first fix. With all devices off, the wait remained six hours. |
| The destination tells the senders when an account returns | Not built. It would have to keep who has written to missing addresses. |
| The holder queries the deferred addresses every 10 minutes | Chosen. It replaces the repeated upload. |

**Cost.** One query per distinct address and poll, however many uploads name it, without a lease, a record operation or a commit, and 8 bytes of memory
per deferred recipient. A recipient who is deferred for another reason, such as a full mailbox, is retried every 25 minutes.

**Tests.** `TestLostAccountGetsTheUpdateWithin30Minutes`, `TestDeferredRecipientIsReachedInTimeAfterTheFirstDay`,
`TestDeletedAccountCostsOneQueryPerPollForAllUploads`, and the phase "lost accounts" of `test/blackbox`.
