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
