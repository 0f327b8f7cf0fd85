# A Vostok relay without a link got whole chunks of an update

**Found by** a model's review of the checker.

**Symptom and cause.** After a 404, a 502 or a proxy that terminates TLS, the sender took a Vostok relay for a stock one. Each recipient saw up to 200 key packets.

**Fix.** The SMTP greeting, the API's error or the link's refusal identifies the relay, which then gets one message per key packet. Slicing on receipt would break the DKIM signature that a drain needs.
A relay behind such a proxy also no longer counts as replaced by another server.

**Test.** `TestVostokRelayWithoutALinkGetsOneKeyPacketPerMessage`. It replaces a case that expected both packets.

**Cost.** One RSA signature per recipient on these paths, and one `/mxdeliv` request. They have no marks, so a lost reply can still repeat an update.
The retry has the same bytes, which a Vostok relay drops and a stock relay stores: `TestKnownIssueLostReplyOfAStockRelayRepeatsAnUpdate`.
No sender can avoid that, since without a retry it could lose the update.
