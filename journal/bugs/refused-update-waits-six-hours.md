# After a block or a ban had ended, a held update waited for up to six hours

**Found by** two independent fault tests of operators' commands. After a block of two days, the update came 348 to 362 minutes after `domain unblock`.

**Cause.** After the first day a holder retries every 6 hours. Its poll of every 10 minutes, which ends that backoff, left out refused recipients.

**Fix.** The poll includes them, and counts if the domain answers queries. A relay that blocks the holder answers the poll with `no_mailbox`, so a lasting block costs no retries.

**Test.** `TestRefusedRecipientIsReachedInTimeOnceTheRefusalEnds`, `TestPollOfABlockedRelayFindsNoMailbox`.

**Cost.** One query per refused address every 10 minutes. While a relay of an earlier release blocks the holder, the retries come every 25 minutes. A stock relay answers no queries, so its 5xx reply is still retried every 6 hours after the first day.
