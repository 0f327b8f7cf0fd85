# A holder that cannot connect out delays its standby (open)

**Found by** the soak, seed 1799499201606. The update reached a mailbox 33m42s after the save, when the fault ended.

The holder cannot connect out from just after the upload, and restarts for 2 seconds at its release. It delivers to one contact, whose relay has opened
a link to it, and not to the other. The standby is healthy and the device is online, but neither sends. From the events alone, we infer that the holder's
claim keeps the standby waiting.

No fix was tried. `internal/simtest/testdata/known-issues/late-update-from-holder-without-outbound.txt` shows it.
