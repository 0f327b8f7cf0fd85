# After `--retire-locator`, strangers got the address and contacts did not

**Found by** an independent fault test of relay changes, on real processes, in plain use.

**Symptom.** A stranger whose mail a linked device had fetched before it learned of the move got the next change, as did a deleted
contact who wrote to the old address. A contact from before the move who wrote after it, and a vCard that was imported after it, got no
update while `status` said `served`.

**Cause.** The permission to learn the address was inferred from `LastSeen`, in different ways at the fetch and at the upload.

**Fix.** A contact stores how they became eligible, and one policy decides; see [the design](../address-eligibility.md). The upgrade
approves every contact who was seen.

**Tests.** `TestStrangerWhomAnUninformedSiblingHasSeenGetsNoHiddenAddress`, `TestDeletedContactWhoWritesToTheOldAddressGetsNoHiddenAddress`,
`TestEligibleContactGetsTheUpdateOfAHiddenMove` and the others in their file, and `TestContactsOfAnEarlierReleaseStayEligibleAfterItsHiddenMove`.

**Cost.** See the design. A stranger whom the earlier release had already taken for a contact stays one.
