# A reaction that 7266670 had stored as text stayed text

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After the upgrade, one device showed a message that its sibling had applied as a reaction.

**Cause:** History converts such a row, but no comparison began. Unlike an edit, the text has no prefix by which a digest could cover it.

**Fix:** A profile that is upgraded with messages sends an inventory with its first digest.

**Limit:** The text does not name its target, so only an upgraded sibling that has the reaction can repair it (`TestKnownIssueReactionStaysTextWithoutAnUpgradedSibling`).

**Tests:** `TestUpgradeConvertsAReactionThatWasStoredAsText`, `TestOpenUpgradesSchemaVersion3`.

**Cost:** One inventory, of 8 bytes per message, per upgraded device with siblings.

**Found in the review of this fix,** by another tester (a model): a sibling that always compared first postponed that digest forever. The inventory now also answers a sibling's digest.
