# A move was `served` although the contacts' relay had only answered "busy"

**Found by** an independent load test. `move --now --wait` ended with `served` after 30 s, and none of 20 contacts had the update.

**Cause.** The queue took every failed batch for an outage, and the holder listed it for the device. Three refusals of a single message also deferred its recipients.

**Fix.** A refusal on a link ends an outage instead of starting one, and defers nobody, unless it reports a local error. An overload alert and a slow reply are not authenticated signs of life, because something in front of a dead relay can cause them. The queue still pauses for those, but the holder lists them only after 10 minutes or another kind of failure.

A delay on the device for every outage was the other option. It would make `--wait` take minutes for each contact on a relay that refuses connections.

A query still reports a domain as down during those pauses, so a device may look a contact up. That costs a request, and gives no wrong state for a held update.

**Test.** `TestBusyReplyIsNoOutageAndDefersNoRecipient`, `TestOverloadAlertsAreAnOutageOnlyAfterTheThreshold`, `TestSlowReplyMayBeBusyUntilTheAttemptFails`, `TestRefusalOnALinkIsBusyUnlessTheRelayHasALocalError`.

**Cost.** A device learns of a silent relay when the attempt fails, and no longer after 10 s in every case.
