# A Delta Chat subscriber's second address got no drain

**Found by** an independent tester (a model). A user with two addresses on one relay left it. Mail to one of them got 250 and was never forwarded.

**Cause.** A subscription bound or challenged one address, and a read receipt could prove only one.

**Fix.** The postmaster challenges every other address on its relay that the key lists, at the subscription and whenever a newer list adds one, and accepts all proofs in a message.
Binding them without a proof would let any subscriber list a stranger's address, and then drain it.

**Receipts without a key.** Delta Chat leaves its key out of a receipt that soon follows another, or that it retries, and the postmaster could not attribute that one. The tester's script adds a relay while the receipt
is being sent, and still failed in 8 of 16 runs.
Asking for a reply failed in 20 of 20 runs, in which the unproved challenge was the older message.
The postmaster now keeps the certificate of each account's latest open challenge, up to 16 KiB, follows its relay list, and verifies the receipt's signature with it or with that of a subscriber.
An unsigned receipt proves nothing, since the mailbox's owner can answer a stranger's challenge. Such a challenge replaces the stored certificate, and the owner's first receipt then needs its key, as before.

**Tests.** `TestEachAddressOfADeltaChatSubscriberGetsADrain` and `TestReadReceiptWithoutAKeyProvesAnAddress`, with the real app, and `TestKeylessReceiptProvesAnAddressOnlyWithTheChallengedSignature`.

**Cost.** One more message in that chat per address, which the user must open. A user who had both addresses before the upgrade must subscribe again.
