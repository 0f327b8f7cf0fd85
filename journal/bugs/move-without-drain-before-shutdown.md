# Chat is lost if a move starts no drain before a clean shutdown

**Found by** the virtual-time soak, seed 1799492020086.

**Symptom.** A user moves off a closing relay, and the device is killed after it has dated the list and before it orders the drain.
It stays off until the relay has closed. Chat that the old relay accepted is never sent again.

**Cause.** A closing relay says that its drains have forwarded everything. That says nothing about a mailbox without a drain. The sender
took the date of the recipient's list for the start of their drain.

**Fix.** The sender uses the time at which the list first reached its mailbox, or the device if it came by a lookup or by gossip. A device
orders its drains in the same pass in which it uploads the list.

**Rejected without a trial.** Withholding the relay's statement while any mailbox has unfetched chat: on a large relay that is always so, and
every sender would repeat 30 days of chat. Using the time of the fetch: every offline sender would.

**Tests.** `TestChatIsSentAgainIfAMoveStartedNoDrainBeforeTheShutdown` fails without the fix at both crash points.
`TestSenderWhoReadsTheUpdateAfterACleanShutdownSendsNothingAgain` and `TestCleanShutdownReopensNothing` count 0 resends before and after.

**Cost.** One column in profile schema 4. A sender whom the new list reaches only after the closure repeats up to 30 days of chat to that contact.

**Remaining, by reading.** The list can still arrive before the drain: if the sender looks it up in between, or if the old relay gets neither the
request nor the mailed order. Closing that needs a statement of the relay for each address.
