# The original relay confirmed chat for users who had moved on the minimal one

**Found by** an independent tester (a model), on real processes and without a fault. The operator minimized a relay before its closing date, a user moved, and the operator ran the original again to empty its queue, as the manual advises. The original answered 250 to chat for the old address, which was never fetched, forwarded or sent again. `dcdf494` passed the same script.

**Cause.** The minimal relay answers a drain request with `retired`, which is final for the device. The original knows nothing of the move, and until the closing date confirms chat for 7 days after the last login.

**Fix.** `relay minimize` writes the file `minimized` into the original's directory. With it, the mailboxes treat the closing date as past: they store chat for a disconnected user without a drain, but answer 450 until it is fetched. The sender thus keeps the message for the next address.

**Test.** `TestMinimizedOriginalConfirmsChatOnlyAfterAFetch` failed without the fix. `TestOriginalReusesNoUIDOfItsMinimalRelay` waited for the wrong confirmation; it now waits for the deferral, with the same assertions.

**Cost.** After a mere trial of `relay minimize`, senders retry chat for disconnected users until those fetch it, or until the operator deletes the file.

**Open.** The rule ends with the notice, because a relay that stays open cannot defer such chat forever. A backup does not include the file. `TestKnownIssueMinimizedOriginalConfirmsChatAfterAWithdrawal` shows the first case.

A drain without targets is exempt from the 450 like any other. A user who had left with `--no-forward` and then synced with the minimal relay thus still lost chat on real processes. Deferring for such drains would change every closing relay, and was not attempted. `TestKnownIssueMinimizedOriginalConfirmsChatForADrainWithoutTargets` shows it.

The rule covers only chat. Another tester (a model) showed that the original confirms an update for such a user, who never gets it; with `dcdf494` the sender redirects it after the second `relay minimize`. Deferring updates would change their delivery to every closing relay, and was not attempted. `TestKnownIssueMinimizedOriginalConfirmsUpdates` shows it.

The same tester lost chat on an original that `dcdf494` had minimized before an upgrade. That release leaves no mark in the directory, so the relay cannot know, and the manual tells the operator to create the file. `TestKnownIssueOriginalThatAnEarlierReleaseMinimizedConfirmsChat` shows it.
