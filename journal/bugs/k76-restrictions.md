# `suspend`, `ban` and `domain block` do not stop all mail

**Found by** an independent tester (a model).

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A suspended user got their mail by moving | A mailed drain order needs no login | Neither an order nor a subscriber's relay list changes the drain of a restricted account | `TestSuspendedAccountCannotOrderADrain` |
| Queued mail and forwards left after `ban` and `delete` | The queue knew nothing of accounts | It stores the banned owners, and refuses their messages when it forms a batch | `TestBanStopsQueuedMailAndForwards` |
| Deferred mail survived `domain block` until its next retry | Only the streams were refused | The block also purges the retries | `TestBlockRefusesDeferredMail` |

Searching the queue at the time of a ban would have to cover the log, the backlog and the retries. Every message passes a batch, so one check there covers them all.

A ban does not stop sliced updates. A refusal would make the contacts count as unreachable, and a user who asks for the deletion of the old account after a move would lose them. A suspension is temporary, so it destroys no mail that the relay has confirmed.

**Cost.** One row and one map entry per account that the operator has banned or deleted.
