# One versioned state per address

**Problem.** A request, its cancellation and a mailed order each had their own rule on the relay, and a fourth rule reactivated an address only after a restore.
The device compared the relay's drain with its own, and gave a dead relay up after 50 failed logins. Known-issue tests showed the gaps: a disk rollback
needed the operator, and a relay that returned after the 50th failure accepted mail that nobody fetched. Reading the code showed one more: whoever answered at that domain after the timeout was sent the current list.

**Decision.** The relay applies every assertion in one function, in which the greater version wins. The device repeats its state instead of comparing it.

| Question | Options | Chosen, and why |
|---|---|---|
| When is a drain repeated? | When the relay's lineage loses a receipt; at each login | At each login. The device already sent `GET /drain` there, and needs the answer for refusals and the closing date. A repeated `PUT` replaces that request, and the one that followed it, and takes no commit. |
| When is `active` repeated? | At each login; daily; when the relay reports another state | The last. `SELECT` says `XREMOVED`, which costs no request. The first would add a request to every login of an account that has ever had concurrent changes. |
| What does a relay get that never answered? | `retired`; its drain | Its drain, once it has proved itself. We built `retired` first. Mail to the returned relay was then refused, and arrived only after the sender's next sync, which failed two existing tests. A Delta Chat sender would have lost it. |
| How does it prove itself? | Its epoch; a MAC under the order key | The MAC. Epochs are public, and the verification key of an account's orders is known only to its devices and its relay. Our first version still retried the last fetch meanwhile, which gave the password, and so the key, to any server there; `TestLaterOwnerOfAFormerDomainGetsNoList` found that. |
| When is `retired` asserted? | At each survey of lineages; weekly | Weekly, and only if the lineage lacks the receipt. A survey makes no request for a user without open deliveries, so former relays would have added one every 10 minutes, for ever. |
| What replaces the count of 50? | Nothing; a stored backoff | The backoff, of at most a day. Without it every `sync` would wait for a dead host. |

The signed form is not the only transport, because a login also creates an account that a restore has lost, and works for passwords that have no order key.

**A risk that we took.** Any newer `active` now reopens a retired address. A device that has missed a move can do that, but it also fetches the address, and the merge starts a new drain.

**What remains.** A relay that has lost a drain, or its end, has no copy of it until a device connects.

## A device that misses the whole drain

Such a device had counted no timeout, so it sent its targets to whoever had the domain by then. A test with an empty relay at that domain showed it for the mover, and for siblings with and without knowledge of the move.

| Option | Result |
|---|---|
| End the drain by the device's clock | A clock that is 40 days ahead would end a running drain, and a relay that returns late would get none. |
| Ask for the proof before each request | The IMAP login comes first. An ordinary relay creates the account at that login, and then has the key for a valid proof. |
| Treat the drain as timed out when the profile is opened or saved | Chosen. The mailbox leaves every list of routes before any connection, and the existing proof resumes it, so a wrong clock costs one request. |

A sibling that has logged in before it learns of the move retires the address instead. With a clock a year ahead, it did so before the drain had started, and the
relay refused all later mail (`TestSiblingWithAFastClockRetiresNoAddress`). It now first has the time confirmed by its relays.

A stock relay can give no proof, so the device goes on fetching it, and sends it no more requests. For the same reason its last fetch waits for no answer on port 443.

The last fetch at first gave the old password to a server that had failed the proof, and retried a dead domain daily without one. It now asks for the proof before each login.
Skipping that fetch for every address would lose mail at a relay that cannot give a proof, so the rule needs the address's flag and a password that has an order key.

A sibling that had not learned of the move logged in first. It cannot ask its current relay for a proof, which a relay that has lost the account could not give either. After 30 days
without the account record, it now reads that from the record relays before any login. The test of that found a second path: `run` downloaded the fetched IDs of a closing mailbox beside the last fetch.

A device without a lease asks a retired holder for its evidence, and needs the same proof first.

A domain that changed hands during the 30 days was not noticed, and a chosen password had no proof. [The relay's identity key](relay-identity.md) covers both.
