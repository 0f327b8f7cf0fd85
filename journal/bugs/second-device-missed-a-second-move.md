# A Delta Chat device that was offline during two moves never learned the last address

**Found by** an independent test of the catch-up with the real core. The device got no mail at the middle address, and so missed the message that adds the last one.

**Cause.** The catch-up left out what a drain had delivered, but that had gone to an address which the device did not know.

**Fix.** The catch-up leaves out nothing if the mailbox has mail from the user's own addresses, which the app sends only for other devices.

**Test.** `TestNoMailCountsAsDeliveredToASecondDevice`.

**Cost.** A user with several devices who adds the old address again gets the forwarded mail again, as in earlier releases.
