# A repeated redemption redirected a drain to an abandoned address

**Found by** an independent test of restores with the real Delta Chat core. A subscriber moved by link, and then moved on. After a restore of the first relay, its mail went to the middle address.

**Cause.** The witnesses brought back the drain but not the redemption. The successor's daily repeat of it thus counted as new, and replaced the targets.

**Fix.** A move link adds its target to those of an address that the owner has removed.

**Test.** `TestRepeatedMoveLinkKeepsTheTargetOfARelayList`.

**Cost.** The abandoned address also gets the mail, until the next relay list or the end of the drain.
