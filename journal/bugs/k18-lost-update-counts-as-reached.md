# Lost updates stayed counted as reached

**Found by** independent testers (models) and the soak. After a holder's restore or death, a contact never got the update, and `status` said `served`.

**Cause.** Only the holder that had made a delivery reported its loss. An observing relay also forgot an outage between two syncs, or was ignored
while it reached too few record relays.

**Fix.** Each holder lists the deliveries that it made itself, and the queue stores the mark before it reports one. The device asks another of its
relays about every other delivery's domain, and keeps the start of an outage itself. A delivery to a holder's own mailbox that no holder lists is void.

**Tests.** `TestUpdateThatNoHolderMonitorsIsSentAgain`, `TestDeathOfAHolderIsNoticed`.

**Cost.** An optional field in the upload status, and requests about unmonitored domains. Nothing is sent again until a device is online.
