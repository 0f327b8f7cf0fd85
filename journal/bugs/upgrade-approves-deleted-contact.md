# The upgrade sent a hidden address to a deleted contact

**Found by** an independent test of upgrades from 013c8072.

**Symptom.** After `move --retire-locator`, a deleted contact wrote to the old address. 013c8072 withheld the update, and the first sync after the upgrade sent it.

**Cause.** The migration approved every contact who was seen. The earlier release had compared `LastSeen` with the date of the change instead.

**Fix.** The migration does not approve a contact whose only evidence is their own mail since the last retirement, if they were once deleted, or if the
account has siblings and no card has named them.

A second independent test showed that this dropped group members whom the user had answered, once those deliveries were closed. The user's last message to a group now counts for its members of that time.

**Test.** `TestUpgradeApprovesNoContactWhoOnlyWroteAfterARetirement`.

**Cost.** The profile does not say to which address such mail went. One who wrote to the new address gets updates again after their next mail, or the user's reply.
