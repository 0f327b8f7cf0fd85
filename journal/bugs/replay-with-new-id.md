# A replay with a made-up delivery ID was stored again

**Found by** an independent test of guards. Any recipient of a signed mail could send it to port 25 with a new `XID`, and have it stored any number of times.

**Cause.** An unknown ID overruled the delivery record, whoever supplied it. That rule exists so that a sender's repeat replaces a copy that has expired or is damaged.

**Fix.** Only the author's relay, proved by its link, and a local submission can overrule the record with any ID. For all others the mailbox notes the ID of the stored copy, and only that ID overrules it. This covers drains without trusting their flag, which any relay can set.

**Test.** `TestThirdPartyCannotStoreAMailAgainWithANewID`.

**Cost.** One row for 45 days per chat message with an ID that arrives as a forward or without a link. If a copy that came over a link expires unfetched and the link is then gone, repeats are dropped until the link returns or the record expires.
