# `node continue` and `node replace` gave up the only copy of confirmed mail

**Found by** an independent tester (a model), on real processes. One follower was stopped while 20 messages were confirmed, and then all nodes lost power. The two followers started; the one that had the messages had a flipped bit in its log, or an empty disk. `continue` accepted the first state, and `replace` of the former leader the second. The relay lost all 20, reused their UIDs, and reported nothing. `dcdf494` does the same.

**Cause.** Both commands assume that the two remaining nodes have every confirmed write. `continue` checked only for an empty disk, since no report carried the record of a truncated log. `replace` required only that one of the two was a voter.

**Fix.** A node's report has the optional field `log_gap`, which `node list` prints. Both commands refuse if either remaining node has that or an empty disk, except that `replace` proceeds if one of them leads. The error names the two ways out: start the third node, or detach the more advanced one. On real processes the first kept all 20 messages; the second kept the 10 before the damage, reported the loss, and skipped the UIDs.

**Test.** `TestCommandsKeepTheThirdNodeWhileAnotherLacksEntries` failed for both commands without the fix. `TestLeaderOfAGrowthReplacesANodeBesideAnEmptyOne` covers the exception.

**Cost.** With one node lost and another damaged, the operator must detach and grow again, even if the intact node happens to have every write.

**Open.** If two nodes start with empty disks, no command is involved: they copy the third, which may lack the last writes, and no epoch begins. Refusing to start would end the automatic recovery from two lost disks, and an epoch would have to be proposed by the next leader, durably across restarts. Neither was attempted. `TestKnownIssueLossOfTwoDisksIsNotReported` shows it.

**Earlier releases.** Another tester (a model) lost the same 20 messages when the damaged node ran `dcdf494`, which sends no `log_gap`. An upgraded node now refuses both commands beside such a peer: `TestCommandsKeepTheThirdNodeWhileAnotherRunsAnEarlierRelease`. The operator must then upgrade that peer first. That release truncates its log without a record, so after the upgrade nothing shows the gap, and no fix is possible. `TestKnownIssueContinueTrustsALogThatAnEarlierReleaseTruncated` shows it.

**Damaged messages.** The same tester flipped a bit in a message instead of a row, and `replace` locked out the only intact copy. Without a leader it now refuses while a remaining node reports damage: `TestReplaceKeepsTheThirdNodeWhileAnotherHasDamagedBlobs`. With a leader it still proceeds, without a warning. A refusal there would leave no way to replace a node that is really lost, and a new flag was not attempted. `TestKnownIssueReplaceBesideALeaderGivesUpTheOnlyIntactCopy` shows it.

**Also open.** A later tester (a model) found three more cases on real processes. No fix was tried for any.

- `replace` takes "no damage found yet" for "intact", whereas `shrink` verifies the store. The scrubber starts before the log is replayed, so its first pass can miss the replayed messages, and the second follows a minute or more later. With a flipped bit in message 990 of 1,000, `replace` lost it 10 s after the start, and refused after 80 s. `TestKnownIssueReplaceMissesUndetectedDamage` shows the missing verification.
- Only the node that runs a command checks the logs: `skipPeer` and `prepareSecret` do not. Run on an intact, lagging node of `dcdf494`, both commands lost all 20 messages without a report, although the upgraded peer had recorded its gap. `TestKnownIssueNodeWithADamagedLogAcceptsCommandsOfAnEarlierRelease` makes those calls.
- The refusals for damage and for an earlier release caused a regression. They also apply when the replaced node is the running leader, and then advise starting it, or `continue`, which refuses too. A follower still reported damage 3 s after `accept-damage`. Nothing is lost, and stopping the leader first works. `TestKnownIssueReplaceOfTheLeaderAdvisesStartingIt` shows it beside an earlier release.
