# A queued group message went to a later member

**Found by** an independent test of the [previous fix](queued-message-misses-new-member.md), on real processes. A user wrote to a group while offline, and
somebody added a member afterwards. That member got the text if the writer's clock was 10 minutes ahead, or if both happened in one second.

**Cause.** The rule compared the addition's timestamp, in whole seconds, with the message's date plus the stored clock offset, and a tie counted for
the member. That offset is measured only at a sign-up or a change. The timestamp is the sender's claim, which Delta Chat takes from its own clock.

**Fix.** The time of writing is the relay's time at the login minus the message's age, which the system's uptime gives. Both the addition's timestamp and its
arrival at the relay must lie in an earlier second.

**Test.** `TestQueuedGroupMessageGoesToNoLaterMember`.

**Cost.** About 90 bytes in each own group message. A member who was added in the second before the writing does not get the message.
After a reboot, the age comes from the device's clock, so it is too low if that clock was also set back.
