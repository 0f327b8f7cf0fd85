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
while another got the new one. From 3 minutes before the release, a held address is therefore replaced only if its relay is down.
A move that is learned in those minutes still depends on the former relay's drain, or on a device.

**Tests.** `TestUpdateGoesToTheAddressThatTheDeviceKnows`, `TestHeldAddressIsNotReplacedWhileAnyHolderCanSendToIt`.

**Cost.** One more upload to each holder when an online device learns of a contact's move during the hold.

**Open.** With that rule, seed 1 still failed 1 of 9 runs on a busy machine with such a repeat (user 18, who has four devices, to user 73). It was not
traced. The failures began at 1221499, so `listTagsWithoutSuccessor` is a suspect; six runs without it were too overloaded to tell.
