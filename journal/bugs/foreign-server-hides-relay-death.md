# Another mail server hid the death of a relay

**Found by** an independent tester (a model), on real processes, with a mock for the other server. A relay died with chat between two of its users, and an ordinary
mail server then answered for its domain. Both moved, and the chat was never sent again.

**Cause.** [The first fix](k01-dead-relay-counts-as-connected.md) recognized the replacement only by a mark. The sender's new relay has none there, so it saw a working stock relay.

**Fix.** `/progress` says `is_foreign`. If that is the domain of one of the user's relays, which has failed for 10 minutes, the device reopens the last 30 days of chat
that this relay had confirmed for its own users with a ticket.

**Test.** `TestChatIsSentAgainIfAnotherServerReplacesTheCommonRelay`.

**Cost.** One optional field, and two more queries per progress report. We had assumed that a backup MX host would cause only the repeats that the outage causes anyway. A second tester (a model) counted 40 repeats
of 20 read messages, against none, and saw read messages turn `failed` after a clean shutdown (`TestKnownIssueAnotherServerFailsAMessageThatWasRead`). We kept the fix, since the loss was worse.

**Open.** The fix does not cover two cases, in which nobody still knows that a Vostok relay had confirmed the mail:
a sibling, which has no ticket (`TestKnownIssueSiblingMissesTheReplacementOfARelay`), and a sender on another relay that has dropped its mark after 37 days
(`TestKnownIssueLateSenderMissesTheReplacementOfARelay`; the tester showed the same for an update).
Stored attempts do not say which kind of relay confirmed them, so acting on `is_foreign` alone would repeat all chat to every stock relay.

That tester also found that the fix does not apply after `address forget`, which erases the relay's state (`TestKnownIssueForgottenAddressHidesTheReplacementOfARelay`),
and that a server which accepts all mail takes the repeat too, so that no lookup follows (`TestKnownIssueServerThatAcceptsAllMailHidesAMove`).
That server cannot be told from a stock relay that has taken over the mailboxes. We tried no further fix.
