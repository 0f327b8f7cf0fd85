# The announcement loop

## Problem

One burst of changes, on up to four devices that crash and lose replies, must cause exactly
one set of updates. Delta Chat keeps a "sent" flag per device, and sends nothing when two
devices change at once. Here each device compares the merged state with what the relays
report and takes one idempotent step. The question was which steps, in which order.

The decisions have no I/O, so a discrete-event model (`internal/client/announce/model_*`)
runs them against the real outbox state machine. One interleaving takes 1 to 3 ms of CPU.
All counts below are from that model, with fault rates chosen to find bugs.

## What each rule gains

Each row removes one rule and repeats the same 20,000 seeds.

| Rule | Faults | With it | Without it |
|---|---|---|---|
| A relay is unreachable only after two failures | 10% of requests lost | 38 second sets | 363, and 5 more without a permitted cause |
| A running device leaves the work to a sibling for 30 s | Short crashes | 21,025 uploads | 25,366 |
| Rivals get their tombstones before the winner is uploaded | Long crashes | 24,224 uploads, 3,424 late changes | 24,252 and 3,429 |

The third rule was expected to matter most, and these seeds do not show a gain. The plan was
to upload the winner first and to cancel the others afterwards. A crash between the two
leaves two held announcements, which is none of the cases that the budget excuses. But it
needs two openings within one record round, the later one with the earlier timestamp, and a
crash in one particular step. The rule stays, because it removes that window for two more
requests in a rare case: a cancellation with `max_version=0` hits only what was never
uploaded, so it cannot lose an update.

## What the model found

20,000 seeds per class passed. At 250,000, the class with all faults had 6 failures:

| Finding | Fix |
|---|---|
| An unreachable winner outranked a held rival. Each failover opened a new announcement, which yielded to the rival, and nothing amended the rival. | The winner is the highest-ranked announcement whose relay is reachable |
| A device lost its connection for two seconds, which failed its record writes but not the amendment after them. It went offline. Its siblings saw a version that they could not explain, and failed over with the older list. | When a relay answers whose copy has just failed, all copies get another attempt. With both fixes, second sets for lack of a shared relay fell from 65 in 250,000 runs to 4 in 500,000. |
| The checker blamed a device for not amending an announcement that it could not find, or that did not exist yet | The checker now requires access to the account record, and counts from the upload |

An earlier run found that a device whose only address is on a dead relay never gets a
receipt, and polled for ever. The status now has `served`, which says the same as the receipt.

## What the model missed

Its clocks were at most 30 s wrong. The simulator's clock faults found four bugs:

- A relay whose clock was set back 50 hours after its start applied the restart grace to every
  announcement, for 50 hours.
- A device whose clock was a year ahead for ten minutes recorded its check for undelivered
  updates at that time, and never checked again.
- The same device would have given up a drain after one failed request. Time without an answer
  is now summed in steps of at most 8 days, and another relay has to answer at the end.
- When that clock was corrected in the middle of a pass, the stored correction of minus one year
  made contacts eligible who were last seen four years ago. A lower bound on the corrected time
  fixed that, and the next seeds showed the reverse: a clock that stepped ahead after the
  measurement left out contacts who were last seen two years ago. Eligibility now reads no
  correction at all. Ages count from the newest change, which is the same on every device.

Seed 344893780 found two more, which together cost a second set. The clock was corrected between
the last check for a step and the commit of a change, which was then dated in the past. The
transaction now subtracts such a step from the correction. Sorted by time, that change came before
one that was already released, so the released one counted as the start of the new burst and cut
its hold to one minute. A change now sorts after those that its device must have known.
The loop's own check for a step had the same gap, and is now inside its transaction.

In several seeds a device saw an outdated list held 1 to 4 minutes before its release, and missed
that release. Between the status and the amendment it wrote its offer to every copy of the account
record, and one slow copy is enough to miss it. Within 6 minutes of the release the amendment now goes first.
The cost: if the device and the relay both fail before the write, a sibling fails over at once.

The kill tests found that failing over at once is too eager. A relay that restarted within
0.1 s made a one-shot `move` upload elsewhere and exit before it could cancel. The second
attempt now waits 2 s.

## Failover at once, or after 24 minutes

Waiting can save a set only if the unreachable relay may have the newest list. So the state
records `offered_version` before each request. If the relay cannot have the newest list, it
will release an outdated one or nothing, and the device fails over at once. Otherwise it waits
until 4 minutes after the release deadline.

## The standby copy

If the outbox relay dies while all devices are offline, reach waits for a device. A copy on a
second relay of the user, released at 24 minutes unless the first relay cancels it, closes that
gap. The model has both designs (`model_standby_test.go`). 20,000 seeds, up to four of seven
relays failing, and every device offline for an hour as soon as its change is queued:

| | Devices fail over (chosen) | With a standby copy |
|---|---|---|
| Reach later than 30 minutes after the save | 681 | 75 |
| Of these, the outbox relay is gone for good | 258 | 16 |
| Of these, the list still has a live address | 158 | 12 |
| Second sets | 437 | 1,465 |
| Uploads | 22,961 | 42,743 |

The standby works. It was not chosen because of what it costs in the main job:

- It nearly doubles the uploads, and with them the bytes that a move stores before its release.
- It more than triples the second sets. A standby cannot tell a dead relay from a slow one, so
  any outage of the first relay over the deadline makes both release, and a flood is when relays
  are slow.
- After a plain move, the user's only other relay is the one that is shutting down. It would get
  the address book, and it is the relay most likely to be gone.
- After a plain move, the list names only the dead relay, so the rescued update is of no use. The
  158 useful cases come from bursts that leave several addresses, which the model draws far more
  often than users make them.

An operator closes the same gap for all users by running three nodes.

## Requests per move

A move on one device makes four requests on two connections: sign-up, upload and locator on the
new relay, and the drain on the old one. A running device makes no further one if the receipt
says that every address is delivered. Before that flag, it asked once more, five minutes later
and on a new connection.

## Merging the recipients of two devices

The first version counted each address that only a sibling knew as a further contact, and opened
a chunk when the others had 200. A black-box test showed that this breaks the budget in the
normal case: both devices have the same 200 contacts, one contact has moved, and only one device
has fetched that. The model could not find it, because it has no chunks. A tag per contact in the
upload would identify the address exactly, but would add bytes to every delivery for a rare merge.
The merge now overfills a chunk instead, which no recipient sees, because mail is sliced.

## Removing classes of second sets

Three rounds of fixing one seed at a time left 9 budget failures in a 200-seed soak, and one
in repeated runs of seed 1. They had only three causes:

| Cause | Seeds | What the history showed |
|---|---|---|
| A wrong clock cut the hold to one minute | 3 | An upload with a hold of 1 minute, within minutes of a clock step on that device |
| The device was waiting for something else | 3 | 2.6 to 8 minutes from the save to the first request to a healthy outbox relay |
| The checker did not recognize a concurrent change, or a device that was down | 4 | They pass with the later checker |

**The clock.** Earlier fixes closed one window after another between measuring the clock and
using it. But a measurement can also fail, so no such fix is complete. Now a wrong clock cannot
do the harm: an amendment asks for the full hold, which the relay limits to the deadline of the
upload, and an upload whose burst seems more than an hour old is held like a new one. The first
attempt drew that line at 30 minutes. With hanging relays, the model then delivered failovers up
to 6 minutes after the deadline for reach.

**Waiting.** Every step waited for its slowest part: a round of merging for a dead record relay,
the status request for two rounds of clock requests, an amendment for the status of an announcement
that had been replaced. At time scale 120 each such timeout is 2 to 6 minutes, and the last change
of a burst has 2. Shorter timeouts were no option, because a busy machine would turn them into
failovers. A hedge abandons nothing, so it can be short: each copy gets its own request after
100 ms of real time, and a round ends that long after its first useful answer. Only an upload
still waits for all copies, because a missed sibling there means a rival announcement.

The model had missed both classes, since its requests failed at once and its clocks were almost
right. It now has both. Each row removes one rule and repeats the same 20,000 seeds, all of which
pass with it:

| Rule | Faults | Failing seeds without it |
|---|---|---|
| A round of merging ends early | All, with requests that hang for up to 3 minutes | 127 |
| An amendment precedes all other steps | The same | 4 |
| A burst that seems long overdue gets the full hold | Short crashes, clocks wrong by 72 hours | 2,570 |

The new class then found three more waits, each in about one of 10,000 seeds: for a dead copy
while the long poll had brought a sibling's change, for an upload that a sibling had already made,
and for a probe of each address on a relay that had just timed out.

The next soak had one budget failure in 200 seeds, of the same class. The outbox relay was down
for two minutes, and the failover hung on other relays for four, so the device missed its return.
Ending the failover early could starve it on a slow link. The device instead repeats the status
request beside any slow step, and abandons that step only when the outbox relay has answered.

At 250,000 seeds, the class with hanging relays had three more failures: a round of merging that
held only hanging copies and so had no first success, a hanging status request for a higher rank,
and a failover that waited for two timeouts of one relay.

In simulator runs, the time from a save to its amendment, without a fault on the device or the
outbox relay, had a median of 16 s and a maximum of 543 s in 314 cases from failed seeds before
these changes. After the first of them it was 2 s and 157 s in 526 cases from 30 fresh seeds on
an overloaded machine. The two samples are not drawn alike, and all times are simulated.

Two further soaks had one budget failure in 445 seeds. Requests took up to a simulated minute
without a fault on their path, and a device had 70 s from the status to the release. Its amendment also had
to build and merge chunks, and then conflicted with a sibling's check of the recipients. Such an
amendment now renews the hold first, with one small request. No soak has run since that change.
That history also shows the cost of hedging: when every request is slow, it multiplies them.
