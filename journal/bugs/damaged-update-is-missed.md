# An update that was damaged in the mailbox was missed

**Found by** an independent tester (a model), who flipped one bit on a one-node relay. The contact kept the old address, and saw only that a
mail was not encrypted.

**Cause.** Damage changes no mark, so the mover cannot notice it. The client did not know the relay's damage notice.

**Fix.** The client prints the notice's text, and looks up all its contacts once, as after a restore. An update does not name its mover, so it cannot
look up fewer.

**Test.** `TestDamageNoticeMakesTheDeviceLookUpItsContacts`. **Cost.** Up to three record reads per contact after such a notice. A mover
without a working locator, or who has retired it, is not found that way.
