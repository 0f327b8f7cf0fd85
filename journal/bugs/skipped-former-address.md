# The skip of former addresses left three kinds of contacts without an update

**Found by** an independent tester (a model) in the fixes of [K62](k62-repeated-updates.md) and
[K17](k17-update-to-former-address.md), before any release had them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A Delta Chat contact added an earlier address again, beside a dead one | The skip was lifted only if the uploaded address had become a former one | It is lifted if any other address of the contact was uploaded | `TestContactWhoReturnsToASkippedAddressIsPending` |
| One holder missed the new address, and the other then died | The first read the skip in the release record, and dropped the former address | Until the version has a delivery it keeps that address, and waits 6 minutes for the other holder | `TestHolderThatMissesANewAddressKeepsTheFormerOne` |
| The same, after the other holder had served another contact | Any delivery ended that wait | Only a delivered tag that the holder does not know ends it. A late contact's tag can still do so. | `TestStandbyKeepsAFormerAddressUntilItsSuccessorIsDelivered` |
| The holder died, and a sibling that knew only the former address took over | It read the skip as a block | Holders list the replaced tags. The sibling lifts them if fewer unknown tags are held or delivered than it has such contacts. Other unknown contacts can hide that. | `TestReplacedAddressIsPendingOnceItsSuccessorIsLost` |

Redirecting only while all holders answer would not cover a device that crashes between its two uploads.

**Cost.** In that double fault all contacts wait 6 minutes longer. If the other holder returns, it [discards](repeat-to-a-contact-who-moves.md) the new address.
