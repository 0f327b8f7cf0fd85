# K17: a queued update went only to an address that the contact had left

**Found by** an independent tester (a model) on real processes, and by the soak, seed 9146.

**How it showed.** The device learned a contact's new address during the hold, reported `queued`, and went offline. The contact's
former relay then stopped, and the update never arrived.

**Cause.** A held former address counted as the contact's update until its relay had been down for 10 minutes. That wait prevents
a repeat (see [K62](k62-repeated-updates.md)), but applied even if nothing had been sent.

**Fix.** It applies only to an address that may be in flight. A holder lists the held tags without an open attempt in the optional
field `unsent`. The upload that replaces one is conditional, so it cannot race that holder's release. While one of the account's relays
does not answer at the release, every held address counts as in flight until the failover.

That was not enough. `scenarios/faults`, seed 1, failed three times with repeats: one holder sent to the former address
while another got the new one. From 3 minutes before the release, a held address was then replaced only if its relay was down.
That did not end the [repeats](repeat-to-a-contact-who-moves.md), and an independent tester (a model) showed K17 again in those minutes.
The period now starts 30 seconds before the release, and the state is `saved` while a new address waits.

**Tests.** `TestMoveThatIsLearnedNearTheReleaseIsUploaded`, `TestUpdateGoesToTheAddressThatTheDeviceKnows`, `TestHeldAddressIsNotReplacedWhileAnyHolderCanSendToIt`.

**Cost.** One more upload to each holder when an online device learns of a contact's move during the hold.
