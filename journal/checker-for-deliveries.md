# The checker after delivery queries

**Forwards.** 1,000 seeds checked 37 forwards, because the rule needs mail that stays unfetched for 30 minutes, and most users were online.

| Change | Forwards checked in 200 seeds |
|---|--:|
| Half of the schedules get an offline mover, and contacts who write to the old address | 42 |
| That mover stays away for 50 minutes, and the rule also counts mail whose forwarded copy is read first | 288 |

With queries, the planted bug that forwards nothing went unnoticed by this rule: the sender found the message absent, and sent it again. The copy must now arrive by the forward's deadline.

**Lists that a crash hides.** A kill between the publication of a list and its save left no event, which caused false repeats and false missed updates.
Guessing the list from later events cannot work, since none may contain it. The client now emits `ChangeProposed` first.

**Exemptions.** `contact_relay_outage_over_10m` and `reply_lost_for_over_6m` are gone: a sender asks before it repeats.
One case of the first remains, as `former_relay_returned_after_10m`: the contact leaves a relay that is down with the only copy, so the sender must repeat it, and that relay then returns and forwards it.
I also deleted the rule that a sender need not use a newer address while a mailbox has the mail. Seed 66 showed that this went too far: the
contact had only added an address. The rule now holds while that mailbox is listed.

**Late losses.** The generator now lets a relay lose mail that has waited for 20 to 75 days. With 200 days, 7 of 400 seeds repeated updates: the
mover returns after the fetched index has forgotten them. That limit has its own schedule among the known issues.

**The model's seven bugs** are planted in the product, and each is caught. Three needed care:

- Damage needed a new fault. It begins no epoch, so only the recheck after 14 days finds it.
- A timer that ignores a backward step made the client loop when it was planted in every timer, so it is planted in the recheck alone.
- The missing lookup at a recheck was masked by the recipient, who watches former relays. The schedule hides the move from that relay.

The standby's query masked the older bug that ignores progress records, which now disables both.

**Resends.** A restart, a power loss, an outage of 25 minutes and an election each caused no query, upload or resend for 30 open messages
and 6 open updates. A clean shutdown with 16 users caused no resend in 1,200 deliveries.

**Fresh seeds.** The first run of 1,200 from 2,100,000 at `42790950` had 8 failures. Five were bugs of the product: the refusal by an erased relay, a leader that copied its
store every second for a full node, and the three of [updates](update-deliveries.md). Three came from two errors of the checker. It counted a repeat to a contact's new address as a
second set if a replaced record relay had raised the version. And it took a held update for one to the addresses that the sender knew at the change, although a device redirects it.
The fetched index now lasts 3 years, so the generator jumps 200 days again.

| Seeds | Commit | Failures |
|---|---|---|
| 1,000 from 2,110,000 | With those fixes | 2: two automatic changes for one address, and a large forward that the device had skipped, which the checker took for missing |
| 2,000 from 2,120,000 | `975390a3` | 2: a standby that had missed the redirect of an earlier version, and a second set that the checker did not recognize as a known limit |

In the last, the contact's relay had left DNS, and only the older version's holder had an open link to it. That is a partition, but the history has it as an outage.
An arrival more than 6 minutes into an outage now marks it as one. At first any relay of the contact counted, so a contact with a dead former relay exempted
every second set. Only the relay that stored the older version counts now.

Seed 523 then showed that the early end of a hold after a lost burst applied to every further change, because only the lost version was queried. The query now covers the later versions too.
