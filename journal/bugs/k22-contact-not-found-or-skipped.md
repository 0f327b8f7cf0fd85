# A contact was not found, not redirected, or wrongly skipped

**Found by** an independent tester (a model) and the soak.

| Cause | Fix | Test |
|---|---|---|
| A replaced record relay lacked the locator | In 26255ff | None was seen to fail; the tester's case passes |
| A draining holder signals no death of a contact's relay | The device polls it | `TestDeliveriesOfADrainingHolderArePolled`, which also passes without the fix; the tester's case does not |
| The release record of a change overrode a later unblock | The first upload outranks it | `TestUnblockBeforeTheFirstUploadTakesEffect` |

**Cost.** A device polls while no current relay would tell it of a loss.
