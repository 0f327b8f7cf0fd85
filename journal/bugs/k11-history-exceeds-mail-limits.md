# A restored device got no history with many files, or after a large one

**Found by:** An independent tester (a model), on real processes.

**Symptom:** With 198 small files, every history mail was discarded for its 200 MIME parts. After a received
file of 33 MiB, no later message reached the restored device.

**Cause:** History was divided by bytes only, and never within a message. A mail that was refused for its size
still used up the round, and carried the only request for another.

**Fix:** A history mail has at most 197 files. A message that fits no mail goes in fragments of 4 MiB, which
the sibling keeps until all are there (16 transfers, for a day). Such messages go last, and a refused mail
does not count towards the round. Dropping the inner base64 was rejected: it would admit 36 MiB, but a
compressed mail can bring 50.

**Test:** `TestSiblingGetsHistoryPastTheLimitsOfOneMail`.

**Cost:** A new mail format, `history-fragment-1`. A sibling of an earlier release gets all other history, and
discards the fragments of one such message with a warning at each comparison until it is upgraded.
