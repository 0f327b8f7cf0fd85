# A co-recipient's replay kept a drain from forwarding a mail

**Found by** an independent tester (a model).

**Symptom.** A co-recipient delivered their copy to the old address first, with `Vostok-Drain-Order: x` in front. It was stored and
never forwarded, and the author's own delivery was dropped as a repeat.

**Cause.** The presence of the field marked a mail as an order. Neither DKIM nor the deduplication key covers it.

**Fix.** A mail is an order only if its sole recipient has signed the order in it.

**Not chosen.** Signing the field with DKIM protects no mail from other relay software or earlier releases.

**Open.** The relays that carry a user's real order could copy it into another mail for that user.

**Test.** `TestMailWithAMalformedOrderIsForwarded`. The test of orders expected one with a wrong signature to stay behind, and now expects it at the target.

**Cost.** A second signature check per order.
