# A closed relay hid the loss of an update

**Found by** an independent tester (a model), on real processes. An update was stored at an address that its contact was leaving, and that
relay closed. The contact had used `--no-forward`, or their new relay was restored. They never got the list, and counted as reached.

**Cause.** For updates, "forwarded everything" was still one bit for the whole relay, and final. [Chat](closing-relay-claims.md) had been fixed.

**Fix.** For each contact who is reached only through such a relay, the device reads its claim, and the gaps of the contact's current relays, and
reopens the delivery if either shows a loss. A drain without targets has an entry of its own in the claim. Reusing the entry for chat would
have repeated 30 days of that user's chat.

**Test.** `TestUpdateThatAClosedRelayDidNotPassOnIsSentAgain`. `TestCleanShutdownCausesNoUpdateAfterTheUploadHasExpired` still counts no repeat.

**Cost.** One more request per check while such a contact exists, and a running device checks every 10 minutes for up to 30 days. A claim shows
that a known address was left with `--no-forward`. Its owner gets the update again even if they had fetched it (`TestKnownIssueClosedRelayWithoutForwardingRepeatsAFetchedUpdate`).

## A later change of the contact repeats the update

An independent tester (a model) found that a forward counts only until the contact's next list. Since devices [follow a closed relay beyond
day 30](death-unnoticed-after-upload-expiry.md), that had no end. A list from after the expiry now leaves a claimed forward valid
(`TestContactsChangeAfterTheExpiryRepeatsNoForwardedUpdate`).

**Open** before day 30, as in dcdf494 (`TestKnownIssueContactsChangeRepeatsAForwardedUpdate`); no fix was tried. The same rule repairs a forward
whose target has died, and the device does not record that target.
