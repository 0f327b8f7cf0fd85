# A merge or a removal left no working address

**Found by** an independent tester (a model), and by the soak, seeds 1799472472085 and 1799473695762. The list that contacts got had only a
retired or dead address.

**Cause.** Neither a removal nor the merge of two conflicting ones asked whether what remained still took mail.

**Fix.** A removal first probes the remaining addresses. What a device could not check, because it was offline or merged later, it repairs with a
further change (`move/kept_address.go`). [Another entry](repair-of-a-list-without-a-working-address.md) has what a second tester found in this fix.

**Tests.** `TestRemovalOfTheLastWorkingAddressIsRefused`, `TestOfflineRemovalOfTheLastWorkingAddressIsUndone`,
`TestMergeOfConflictingRemovalsKeepsTheWorkingAddress`.

**Cost.** One request per remaining address and removal. A repair is one more version.
