# Only the relay knows whether a drain has run

**Problem.** A device that learned of an old removal counted 30 days from the change's date, and retired the address. But a change can be saved offline and
published weeks later. Simply draining is wrong too: after 30 days the domain may have another owner, and a restored relay would learn every later list.

| Option | Result |
|---|---|
| The relay answers the retirement of an undrained address by starting a drain | A restored relay looks the same, and would get the current addresses. |
| Write each confirmation to the account record at once | A second exchange with five relays in every move of an account with siblings, during the surge. It also wakes every running sibling. |
| Keep confirmations in the account state, but outside its digest | Chosen. It causes no write. |

**Why no write is needed.** The confirmation keeps a relay that has lost its drain from learning a *later* list. Such a list is written to the account record,
and takes along what its device knows. Without a later list, the relay learns only what it had been told. The summary of the release, an hour after the move,
also carries it. A device of 013c8072 drops the field when it writes. The drain then counts as unconfirmed, which loses no mail.

**The rule.** An overdue drain waits for the relay's proof, and then asks `GET /drain`, which names no target. "Retired" ends it, and any other answer resumes it.
The confirmation of the device's clock before a retirement is gone, because no retirement rests on a clock.

**A lost drain whose end has passed** is repeated instead of retired. Retiring it needs a correct clock, and cannot be undone. It gets targets only if the list is unchanged.

**Work that cannot finish.** An unconfirmed drain at a dead relay keeps the state `saved`. That ends after 30 days of failed requests, as any drain does. `move --wait` does not wait for it.

**The cost of many drains.** Each drain's request, reply and login loaded the whole account, so a move's work grew with the square of their number. Replies now share
a transaction, the locator is written once, and logins use a cached state. The 60th move in a row took 449 to 532 ms in three alternating runs, against 722 to 814 ms at
013c8072 and 279 to 322 ms at 8252bf8. The first took 196 to 257 ms, against 161 to 193 ms. Each drain still needs a login and a request, because each move changes its targets. [The later work](moves-in-a-row.md) made the rest cheaper.
