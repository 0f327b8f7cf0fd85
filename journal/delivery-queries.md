# The device's rules for delivery queries

## Problem

A device inferred the loss of a message from tickets, gaps, lost periods and the claims of closing relays, by comparing
the clocks of up to four hosts. 21 open bugs of chat had that cause. Only the sending device had a ticket, so its siblings assumed delivery from silence.

The replacement asks the recipient's relay for an ID. A model checked its core before any product code was written. This entry has the
rules in which the product differs from that model, each with the test that forced it.

## Options

| Question | Option | Outcome |
|---|---|---|
| When is an absent delivery resent? | After 10 minutes, unless that address had given a receipt (the model) | Not built. A device that runs one `sync` after its own relay has lost the queue would send nothing, which it did before. |
| | At once, unless a copy at a former address may still be forwarded | Chosen. A relay checks its queue before the destination, so `absent` at an address that was a target is certain. |
| The lookup that belongs to a resend | Before it, with the resend waiting (the model) | Not built. One record relay that hangs would delay every resend. |
| | Stored as a request in the same transaction | Chosen. It costs one needless copy if the contact has also moved unseen. |
| A new address whose domain is down, or a full mailbox | Wait until it answers `absent` (the model) | Built, and failed `TestFailingTargetOfOneMoverReopensOnlyTheirChat`: a sender who was online for 30 minutes delivered 0 of 2 messages to a relay that was down for 3 hours, and 1 of 2 to a full mailbox. |
| | Submit at once, and let the sender's relay queue it | Chosen for a full mailbox. For a domain that is down it failed 2 of 1,000 generated schedules: a relay that cannot connect out for 100 seconds finds the former and the new domain down, and forwarded mail was repeated. |
| | The same after 10 minutes, once per address, and only if the former address is dead too | Chosen for a domain that is down |
| The siblings' copy | Add it to each resend after a loss | Built, and failed `TestRepeatAfterARollbackHasTheSiblingsCopy`: the recipient had the message, so nothing was resent, and the sibling lacked it. |
| | A delivery like any other, until `fetched` | Not built. It doubles the rows of a user with two devices, and a dead relay would repeat two weeks of copies that the comparison covers anyway. |
| | A delivery until `stored` | Chosen. The sender fetches the copy too, so a later loss shows in its cursor. |
| A relay that the sender has hidden from | Never ask it again, and close after 30 days | Not built. Closing by time lost 4,311 of 1.6 million deliveries in the model. |
| | Mix the sender's salt into the IDs for that domain | Chosen. It needs no state, and costs one resend of what is open. |
| A move that carries no fetched IDs: off a stock relay, onto one, or by Delta Chat | Resend whatever is absent at the new address (the model) | Built. With Postfix and Delta Chat, 5 of 5 fetched messages were repeated in each of four kinds of move, and none by `8252bf8`. It covered up to 30 days of chat. |
| | Keep the receipt while the former relay runs, as `8252bf8` did | Not built. It loses what was sent after the move, and every former domain would have to be watched. |
| | Close if the former relay runs, and the receipt is over a day older than the list | Chosen. It repeats at most the last day. As in `8252bf8`, older mail is lost if the user could no longer log in there. It compares two clocks, but a wrong one only restores one of the two other behaviours. |
| A size refusal by the recipient's relay | Try each own relay once (the model) | Not built. It uploads up to 50 MiB in vain. |

A relay of the user that answers the query with 404 counts as a stock relay, whose silence is a handover. A web page in place of a dead relay answers the same, which would
have closed the messages in its queue. So that holds only after a successful login, and never for an address that the user's own list flags.

The first version stored review times rounded down to milliseconds. A delivery was then due for the query of the table, but not for the
decision, and the loop never ended in virtual time. They are rounded up.

## Cost

At first a hidden move repeated all open deliveries to the mover, and failed `TestFetchedChatIsNotSentAgainAfterACleanShutdown`. Since `cccf770` the mover converts
the fetched IDs to the new salt. That used a hash, which the mover cannot undo, so a second hidden move still repeated the chat since the first:
3 submissions for 2 messages, where `8252bf8` made 2. The salt is now the key of a block cipher, so any salt converts to any other. An XOR with a pad would do that too, but
the former and the new relay could then match a user by the differences between the IDs.

With 2,000 valid receipts for one contact, finding what to ask reads one row, and a restart of that relay rewrites none (`TestValidReceiptsCostNoRowsAndSurviveARestart`).

On real relays in one process at `51adf23`, the median of 31 syncs took 7.2 ms with one open delivery and 6.3 ms with 5,000. The sync that obtained the 5,000 receipts took 0.77 s, and the
slowest after a restart of the recipient's relay 77 ms. The machine was shared.

## Later changes

| Problem | Option | Outcome |
|---|---|---|
| The rule for a move without fetched IDs compares two clocks | Use only the time at which the device has learned the list | Not built. Delta Chat tells a contact of a move with its next message, so mail from after the move would close. |
| | Require the margin on both clocks | Chosen. A loss now needs a clock that is over a day wrong, a list that arrives over a day late, and a former address that nobody reads. |
| Damaged chat waited 14 days for its recheck | A notification to the sender | Not built. The Message-ID is in the damaged body, an update has no sender, and one from a drain's target would reveal the new address. |
| | A new lineage as soon as a blob is beyond repair | Chosen. It costs one query per open delivery to that relay, as `accept-damage` did already. |
| A sender who was away for over 26 weeks repeated fetched mail | Take `absent` with a valid receipt for fetched after that time | Not built. It is an inference from a clock, and fails once the contact has moved. |
| | Keep the index for 3 years | Chosen. It takes 8 bytes per message. A query reads the older weeks only for an ID that is neither recent nor stored. |
| A relay on an empty disk refused chat | Defer all chat that has an ID | Not built. A mistyped address would fail only after 30 days. |
| | Defer it for an address that the relay has issued | Chosen. The address has a MAC, so that needs no store. |
| A sender who hides repeated chat to users of the former relay | Recheck through the former address, and resend if it is absent | Not built. That relay could provoke a resend, and see which new address makes it. |
| | The same, but the answer can only close | Chosen. Chat that is still open after the drain is repeated once. |
| A sibling with only stock relays assumed delivery to a deferred member | Send the siblings' copy afterwards, with the result | Not built. It doubles the uploads, and counts twice against a stock relay's rate limit. |
| | Abort before the content, and send again without the rejected addresses, which the mail names | Chosen. It also replaced the path for lagging domains. Mail to several addresses takes two more round trips on a stock relay. |
