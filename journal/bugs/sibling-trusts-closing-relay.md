# A sibling took a closing relay's claim as proof of delivery

**Found by:** An independent tester (a model), on real processes. dcdf494 passes this case.

**Symptom:** A closing relay stopped with a message in its queue. The sender's other device, which had a copy, never sent it again.

**Cause:** An attempt without a ticket counted as arrived if its relay made a [claim](closing-relay-claims.md) 10 minutes later. A claim said
nothing about the outgoing queue, and the report of the delay stayed in the old mailbox.

**Fix:** A claim excepts each sender who has queued, deferred or refused chat. Dropping the rule was rejected: a sibling would repeat its backlog after a clean shutdown.

**Remaining:** A relay of an earlier release makes no claim, and its bit has no exceptions.

**Test:** `TestSiblingRepeatsWhatItsClosingRelayHasNotSent`: 1 resend if the message was queued, and 0, as before, if it had left.

**Cost:** The scan for a claim also reads each account's receipts; it keeps its share of 2% of the time. One undelivered message repeats all of a sibling's unconfirmed
ones.

## The fix showed who writes to a relay that is down

**Found by:** Another tester (a model). Anybody could test the entry `sender ADDRESS`, and compare its times with another relay's outage.

**Fix:** The entry includes the account's drain order key, which the relay and the devices derive from the password, and the claim's ID. Without the ID, a contact
who once deferred the user's mail would recognize the same bits later.

**Rejected:** Device IDs as the secret: a sibling that was linked after the move has none at the old relay.

**Test:** `TestClaimShowsUndeliveredChatOnlyToItsSender`. **Open** for an account with linked devices and no key: `TestKnownIssueClaimShowsUndeliveredChatOfAnAccountWithoutAKey`.

**Cost:** The filter's size still shows the number of entries. A client that knows only the unkeyed entry misses the exception, and so needs an upgrade.
The relay has no key for a password that does not look generated, so such an account keeps the public entry if it has a linked device.
