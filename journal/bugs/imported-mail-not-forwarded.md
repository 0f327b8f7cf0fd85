# A drain did not forward imported mail

**Found by** a model's reading of the documents. The mail was lost if the old relay closed before a fetch.

**Cause.** A stock relay strips the DKIM signature, and this relay must not sign in the name of an author whom it has not verified: a stock user can `APPEND` any `From`.

**Fix.** The drain gives such a forward the source `[unverified]`, which the queue already stores, and the transport always signs that as `noreply@`.
Its acceptance counts as a delivery, unlike that of [other such forwards](renewed-forward.md). Otherwise every mover of an imported relay would have a failing drain,
and senders would repeat their chat. The mailbox counts imported mail as unfetched whatever the result.

**Left out.** Unencrypted mail, which no relay takes. The owner's own mail, which the store cannot tell from uploads. Targets on the same relay, since a local delivery keeps the `From`;
they close together with the old mailbox. A target of dcdf494 refuses the forward.

**The first fix stalled drains.** An independent tester (a model) showed that one such refusal made all later forwards count as unconfirmed, so a full mailbox deferred new chat, and that cleartext
over 256 KiB was sent unchecked. A refusal of imported mail now leaves the drain as if it had not been sent, and the first chunk of a large message is checked
(`TestRefusedImportedMailFailsNoDrain`, `TestLargeImportedCleartextIsNotForwarded`).

The tester also showed that a small message that was signed anew was encoded like a streamed one, which made any batch with a later message malformed. The first tests had passed because
the queue halves a failing batch. Such a message now stays in memory (`TestRenewedForwardsShareABatch`).

**Tests.** `TestDrainForwardsImportedMailWithoutVouchingForItsAuthor`, and `TestDeltaChatShowsForwardedImportedChatOnce` with the real app.

**Cost.** One signature per message and target.
