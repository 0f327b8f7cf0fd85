# `chat` let a message overtake `/timer`, and dropped `/delete` at the exit

**Found by** an independent test in a terminal, with a relay that paused.

**Cause.** Each command ran in its own goroutine and fetched first, while a message was saved at once. The exit cancelled those goroutines.

**Fix.** All lines that change the profile run in one queue. Each waits only for a download that `Run` has in progress, and is then saved. The exit saves the rest, submits for up to 5 s, and says if something needs a `sync`. Saving in the key handler would have chosen a group's recipients before a backlog is read.

**Test.** `TestMessageFollowsTheTimerThatWasEnteredBeforeIt`, `TestQuitSendsAnEnteredDeletion`, `TestDeferredSendWaitsForTheDownloadOfRun`.

**Cost.** A line that is typed during a download appears after it. If the user quits first, it is addressed to the members known then, less any removed before its submission.
