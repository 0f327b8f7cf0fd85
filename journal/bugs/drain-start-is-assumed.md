# A drain counted as started, or as over, without its relay's word

**Found by** the full-size surge, and independent fault tests of late changes and suspended accounts.

**Symptoms.**

- `move` said `queued` after mailing an order that the relay ignores: the password had no order key, or the account was suspended.
- A device that learned of a removal dated over 31 days ago retired an address that had never drained, so its mail bounced.
- With such a change and a restarting relay, `status` said `queued` and listed no drain.
- A refused login during a suspension ended the last fetch for good.

**Cause.** The device inferred the relay's state: from a submitted mail, from the date of the change, or from one refusal.

**Fix.** See [the decision](../drain-confirmation.md). An order counts only if the relay has not refused the request and can verify the
order. A web server's 404 in place of a Vostok relay is a failure like silence. Devices, relays and the simulator draw a password again
if it would get no order key. An overdue drain asks its relay, and no date retires an address. A refused last fetch is repeated for 180 days.

**Later.** A relay that was silent during the move, and had also suspended the account, ignored the order for good. `resume` now applies the orders in the mailbox, which needs no new state and
also covers those that `013c8072` has stored (`TestOrderThatWasMailedDuringASuspensionAppliesAtItsEnd`). It costs one scan of that mailbox.

**Tests.** `TestMoveIsSavedWhileItsDrainOrderWouldBeIgnored`, `TestMoveOffASuspendedAccountIsSaved`, `TestWebServerInPlaceOfTheOldRelayGetsAMailedOrder`,
`TestSiblingDrainsAnAddressWhoseRemovalIsOver31DaysOld`, `TestLateChangeIsSavedUntilItsRelayAnswers`, `TestRefusedLoginGivesUpNoClosingMailbox`.

**Cost.** One `GET /drain` per overdue drain. A user with a chosen password whose old relay is dead stays `saved` for 30 days, or until `address forget`.
