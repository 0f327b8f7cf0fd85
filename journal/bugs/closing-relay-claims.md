# "Forwarded everything" was one bit for a whole relay

**Found by** a review of the fix of [K2](k02-forwarded-all-with-queued-chat.md), and by an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| One mover's dead target made a sender repeat 20 of 20 messages to another mover | Any unconfirmed forward cleared the bit | The claim names its exceptions |
| Chat was lost after `--no-forward`, or if a drain never started or was lost in a restore | The bit covered only known drains | Unfetched chat without a target is an exception |
| 20 of 20 resends if the sender had left the same relay | A relay recorded the bit only after it had sent mail there | Any relay that asks keeps the claim |
| 20 of 20 resends after an earlier restore of the new relay | The forward was dated from the submission | It is dated from the move |
| 20 of 20 resends if the mover added an address after the shutdown | Only the newest list was compared with the claim | A device keeps a contact's last eight lists |
| A sibling took lost chat for forwarded | The sender's relay stored the bit, but not the gaps | It stores them with the claim |

**Why a filter.** A device must judge at once when it learns of a move, and the closed relay cannot be asked then. A Bloom filter is bounded, and errs towards a resend.

**Not chosen.** Exceptions by target domain: one full mailbox would except a whole relay's newcomers. By sending relay: the sender may have moved since.
Ignoring the date of the list: mail that was forwarded to a relay which then died would count as being at the next one.

**What failed.** The first version excepted a mailbox without a drain only after 7 days without a login, to reveal nothing new. It missed the tester's two losses.

**Tests.** `test/ledger/closing_test.go`. With 3 messages to a healthy mover and 2 to one whose target is dead or full, the resends fell from 5 to 2. A clean shutdown and a restart cause 0, as before.

**Cost.** Anybody can test whether a known address of a closing relay has unfetched, unforwarded chat; a fetch shows only to the hour. The unit is the address, so all its chat
of 30 days is repeated. Each probe has a second request (link request 8). A closing relay scans its accounts for at most 2% of the time; that was not measured on a large one.
There is a new queue table, a profile table and three columns in schema 4, and optional fields of `/progress`. Older relays and clients, and updates, still use the bit.
