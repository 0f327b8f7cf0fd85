# The state passed `saved` with only one holder

**Found by** the soak, with a crash between the two uploads, and by an independent tester (a model), whose standby was down only during the change.
If that holder died, nobody got the update.

**Cause.** One upload sufficed for `queued`. A relay that did not answer was left out, and not tried again during the hold.

**Fix.** The state stays `saved` while an answering relay lacks its upload (26255ff), and a failing standby gets it as soon as it answers.

**Tests.** `TestChangeIsSavedUntilTheStandbyHasIt`, `TestStandbyThatWasDownGetsTheUploadDuringTheHold`.

**Cost.** An online device retries a failing relay of its own during the hold.
