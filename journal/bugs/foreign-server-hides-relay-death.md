# Another mail server hid the death of a relay

**Found by** an independent tester (a model), on real processes, with a mock for the other server. A relay died with chat between two of its users, and an ordinary
mail server then answered for its domain. Both moved, and the chat was never sent again.

**Cause.** [The first fix](k01-dead-relay-counts-as-connected.md) recognized the replacement only by a mark. The sender's new relay has none there, so it saw a working stock relay.

**Fix.** `/progress` says `is_foreign`. If that is the domain of one of the user's relays, which has failed for 10 minutes, the device reopens the last 30 days of chat
that this relay had confirmed for its own users with a ticket.

**Test.** `TestChatIsSentAgainIfAnotherServerReplacesTheCommonRelay`.

**Cost.** One optional field, and two more queries per progress report. A backup MX host that answers during an outage of over 10 minutes causes the repeats that the outage would cause without it.

**Open.** The fix does not cover two cases, in which nobody still knows that a Vostok relay had confirmed the mail:
a sibling, which has no ticket (`TestKnownIssueSiblingMissesTheReplacementOfARelay`), and a sender on another relay that has dropped its mark after 37 days
(`TestKnownIssueLateSenderMissesTheReplacementOfARelay`; the tester showed the same for an update).
Stored attempts do not say which kind of relay confirmed them, so acting on `is_foreign` alone would repeat all chat to every stock relay.
