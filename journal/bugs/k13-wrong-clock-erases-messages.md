# A wrong clock erased new and unsent messages

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Correcting a clock that was 2 hours slow erased all messages under a 1-hour timer, one of them
unsent. A sibling's `contact delete` erased a later, unsent message on a device that was 5 minutes slow.

**Cause:** An expiry is a reading of the wall clock, which cannot tell a step from elapsed time. A deletion
compared one device's `stored_at` with another's `deleted_at`.

**Fix for deletions:** The deleting device names the messages that it erased, and siblings erase exactly
those, also if they arrive later. A new message no longer resets `deleted_at`; its sighting is ordered after
it. That also fixes two cases of K48: a sibling that fetched late, or a contact who wrote before the next
sync, kept the chat.

**Fix for timers:** A profile with timers measures its offset to a relay's clock once per process and after
each step, and keeps the offset of each range of rows. If the offset has shrunk, those expiries move by the
difference. A row stored while the clock read earlier than it had before has an unknown age, and restarts its
timer. History converts expiries between the siblings' clocks. Expiries only move later, once, and to at most
one timer period from now, so a wrong relay can neither erase a message nor keep it for long. The monotonic
clock was rejected, since it does not survive the reboot that usually precedes a correction.

**Remaining:** A device that is offline, or has only stock relays, still erases by its own clock, as D19
requires; it now warns if the message was unsent.

**Tests:** `TestClockCorrectionExpiresNoMessage`, `TestHistoryFromASlowSiblingHasNotExpired`,
`TestContactDeletionErasesOnlyWhatTheDeletingDeviceHad`, `TestContactDeletionErasesWhatASiblingFetchesLater`.

**Cost:** One request and one commit per command on a profile with timers. The optional field `erased` in a
synced contact.

**Found in the review of this fix,** by another tester (a model): The first version compared a row with the
latest timer change of any chat, so a later change restarted older timers; it now compares with earlier rows
only (`TestLaterTimerChangeRestartsNoTimer`). It believed the first relay, and now takes the least offset of
all (`TestOneWrongRelayClockRestartsNoTimer`); an only relay that is set back still postpones expiries once.
Deletions made before the upgrade named no messages, so the migration marks their tombstones
(`TestUpgradeMarksTheTombstonesOfADeletedContact`). A sibling's copy of a message deletion counted as writing,
and kept a deleted contact (`TestMessageDeletionKeepsNoDeletedContact`).

**Open only across a reboot** ([the fix](stopped-clock-expires-unsent-message.md)): A clock that stood still while the device was off, and is corrected after the user has written
offline, erases that message with a warning. Two histories give the device the same input:

| Under a 1-hour timer | Last sync | `send`, offline | Next sync | Required |
|---|---|---|---|---|
| The device's clock, in both | 10:00 | 10:01 | 12:02 | |
| True time, if the clock stood still | 10:00 | 12:01 | 12:02 | Send it (D11) |
| True time, if the clock was right | 10:00 | 10:01 | 12:02 | Erase it, unsent (D13, D19) |

The profile and every answer of a relay are equal, so no rule on them meets both. The system's uptime separates the two only if no reboot
lies between `send` and the sync. Starting the timer at the submission would save the first message, but sends the second
after its documented expiry. That is another meaning of the timer, and was not built.

Naming the messages caused [a bug of its own](contact-deletion-undone-by-history.md).
