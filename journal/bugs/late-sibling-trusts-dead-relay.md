# A sibling that returned after 30 days trusted its dead relay

**Found by** an independent tester (a model), on real processes. The user's relay died with a message in its queue, and the sending device stayed offline.
A sibling got the copy from the second relay on day 31, and counted it as delivered. On day 20 it repeated it.

**Cause.** An attempt without a ticket counted as arrived at an age of 30 days, when its relay would have reported a failure. That relay had run for only minutes of them.

**Fix.** For an address that is current when the copy is read, the 30 days count back from the newest sibling's submission through it, which the profile stores to within a day.
So a failing relay still causes at most 30 days of repeats.

**Rejected.** The same rule for a removed address made a late sibling repeat chat after a clean shutdown. The device that removed the address has judged that mail.

**Tests.** `TestSiblingThatReturnsAfter30DaysRepeatsWhatItsDeadRelayHadQueued`, `TestSiblingThatReturnsAfter30DaysRepeatsNothingWithoutADeath`, `TestDeathOfTheOwnRelayReopensOnlyItsLast30Days`.

**Cost.** A sibling that returns after over 30 days during an outage of one of two relays repeats the last 30 days of chat that it had not read, as one that returns sooner does.

**Open.** That attempt showed an older bug: a sibling that returns within 30 days, and learns of the move only after the clean shutdown, repeats the chat that it had not read
(`TestKnownIssueSiblingRepeatsChatAfterAnUnobservedShutdown`). It probably submits before it has asked for the closed relay's claim; that was not traced, and no fix was tried.

With two addresses that also happens to a sibling that learns of the move at once (`TestKnownIssueSiblingWithTwoAddressesRepeatsChatAfterAShutdown`), as it does in `dcdf494`.
`planRepeat` repeats an open attempt as soon as its relay fails and another works. Waiting for that relay's report needs a new state, with a timeout for the relays that give none, and was not built.

## Chat that was written offline

Another tester (a model) lost a message that was written on day 0 and submitted on day 31, because the 30 days counted from the writing.
They now count from the arrival of the copy, for at most 60 days in all (`TestDeathOfTheOwnRelayReopensOldChatThatWasSubmittedLate`).

**Open.** So chat that was written 60 days before its submission is still lost, as a third tester (a model) showed on day 61 (`TestKnownIssueDeathOfTheOwnRelayLosesChatThatWaitedFor60Days`). No fix was tried.
