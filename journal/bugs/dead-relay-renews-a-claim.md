# A batch to a dead relay kept the other holder from sending

**Symptom.** In two rehearsals with lost hosts, one online mover reached five contacts 12.7 minutes after the release. The checker got a rule that gave no verdict on such a pair.

**Cause.** A device that cannot reach its holder for a moment uploads to a second one, and later gives a contact's new address to only one of them. The other claims first, and sends a batch to a relay that has died. That batch never gets an outcome, so the holder kept its claim for 12 minutes after its *latest* lease. Every retry at any other relay renewed it. In virtual time, the update between two healthy relays arrived 24m44s after its save, and later with a second fault:

| Besides the dead relay | Before | After |
|---|---|---|
| A third contact's relay is down for 10 minutes | 33m29s | 16m09s |
| A third contact's relay has a full disk for 40 minutes | 69m19s | 16m14s |

The rehearsals' data was gone, so that they had this cause is an inference from the same delay and the same kind of pair.

**Fix.** An attempt stops counting as in progress once its domain has been down for 3.5 minutes, by when every lease that could include it has ended. The holder then reports its recipients as unconfirmed. The checker's rule is deleted.

Other holders now meet such a report earlier, so each queries an unconfirmed recipient, and leaves it out while the query finds its relay down. Before, only a standby or a takeover asked, and no answer meant sending.

**Rejected.** Ending every claim with its lease: on a fast clock, a batch that is merely slow would race the other holder. Leaving out the domains that the queue knows to be down: it notices an idle link's failure up to a minute late, and a test repeated an update.

**Cost.** With two holders, the one that sent the batch reads its own unconfirmed tags in the other's report. After an outage of 3.5 to 12 minutes it can therefore wait up to 10 rounds, as it already did after a longer one. One such update arrived 4 minutes later than before.

**Tests.** `TestBatchToADeadRelayDoesNotBlockTheOtherHolder`, `TestOtherHolderDoesNotRepeatAnUnconfirmedUpdate`.
