# Correcting a clock that had stood still erased an unsent message

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A device without a hardware clock resumed 2 hours behind. A message that the user wrote offline, under a 1-hour timer,
expired seconds later, when the network corrected the clock.

**Cause:** [K13](k13-wrong-clock-erases-messages.md) detects a step from two comparisons with a relay, and no relay had seen the wrong clock.

**Fix:** A queued row also stores its expiry as an uptime, with the boot ID. While the row is unsent and the boot is the same, its
expiry is postponed to that. A message whose time has really passed still expires unsent.

**Rejected:** Starting the timer at the submission. A backup would then keep and send a disappearing message for ever.

**Tests:** `TestCorrectionOfAStoppedClockExpiresNoUnsentMessage`, `TestUnsentMessageExpiresWhenItsTimeHasPassed`. The tester's script and its control pass.
`TestConstantClockOffsetRevivesNoMessage` let an hour pass by raising the clock's offset, which is a step; it now uses `Jump`.

**After a reboot,** or without Linux's uptime, no rule can tell the two histories in K13 apart, and the message was still erased. A review of
the documented limits pointed out that the device need not choose. It now neither sends nor erases the message, but keeps it as `failed` for one
more timer period, so that its author can send it again (`TestStoppedClockAndRebootKeepAnUnsentMessageAsFailed`). A message that has truly
expired thus stays that much longer, on the author's devices only.

**Cost:** Two reads of `/proc` and about 90 bytes per own disappearing message, and one query per command. In a virtual machine whose uptime stops while it is paused,
an unsent message outlasts the pause.
