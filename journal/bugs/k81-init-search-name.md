# A failed `init` spent an invitation, `search` missed a sigma, and a name was frozen

**Found by:** An independent tester (a model), on real processes.

**Symptom:** `init` with an unusable directory used up a single-use invitation. "οδος" did not find "ΟΔΟΣ". A
contact's corrected display name was ignored.

**Cause:** The sign-up preceded the profile. Lower case has two sigmas. The name was taken only if none was
stored.

**Fix:** `init` first creates the database in a transaction that it rolls back. Search folds through upper case,
as the contact index does. A name that neither the user nor a vCard gave follows the [newest
signature](k24-address-rollback.md).

**Tests:** `TestCreateDoesNotSignUpIfTheProfileCannotBeWritten`, `TestSearchFoldsAFinalSigma`,
`TestOlderMessageDoesNotRollBackAnAddressOrAName`.

**Cost:** An `init` that the relay refuses leaves an empty database, which the next one uses.

**Found in the review of this fix,** by another tester (a model), and replacing the above where they differ: A
card with the name that the contact already had did not count as given
(`TestCardWithTheSameNameWinsOverLaterMessages`).

The upgrade dated a contact's first name at their newest message, where it could win against a sibling's newer name.
It is now dated just before (`TestUpgradeDatesADescriptionBeforeItsNewestMessage`).
