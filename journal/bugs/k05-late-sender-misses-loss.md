# A sender who returned after 30 days did not repeat lost chat

**Found by** independent testers (models), and the virtual-time soak, seed 1799472472192.

**Symptom.** The recipient's relay died or was restored within 30 days of a message. Its sender was next online after day 30, and never sent it again.

**Cause.** The device counted the 30 days back from now, and so asked nothing. It also dated a death from the first failed attempt that its relay
remembered, which may be weeks later.

**Fix.** The profile stores when each domain was last known to run. A domain is watched, its attempts are kept, and its death voids them, until that time
is 30 days past the submission. Gaps reveal a restore after the ticket has expired. A relay keeps a destination for 37 days after a device asked about it, so that a device
which seldom syncs gets the answer next time. It keeps one that closed cleanly until it needs the room, so that late senders do not repeat forwarded chat.

**Not chosen.** Trusting `down_for`, which starts again when the reporting relay does.

**Tests.** `TestSenderWhoReturnsAfter45DaysSendsLostChatAgain`, and the schedule `sender-returns-after-45-days`. `TestDeathAfter30DaysReopensNothing` counts 0 resends.

**Cost.** Profile schema 4, and the optional field `connected_ago`. A dead domain stays watched while a message is owed there. If nobody saw when a relay died,
the last 30 days before the sender left are repeated.
