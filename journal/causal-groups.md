# Groups without the receiver's clock

## Problem

Ten open bugs of group membership had two causes. A message named a removed member for 60 days, so a device that was absent for
longer had to infer removals from omissions, and every rule for that either dropped a valid member or kept a removed one. And a
receiver compared timestamps with its own clock, so a wrong clock changed the merge.

## The model

`internal/client/group/model_test.go` runs the real merge for 7 users, 12 random changes and reordered mail. Its Delta Chat follows
`apply_group_changes` and `update_chats_contacts_timestamps` of chatmail/core at c86617e46. With wrong clocks, a third of the users are off by 3 minutes or
2 hours. With quiet days, 61 days pass, and in half of the runs one member returns from a backup. One change in five is made offline.

Each cell counts, of 1,000 runs, those that were **misaddressed / divergent / reverted**: a member wrote to the wrong recipients after all changes had
arrived; the members ended with different groups; the result was not that of the last changes in real time. Changes can be concurrent.

| Delta Chat users | Faults | 8252bf8 | Counters | Timestamps, device time | Timestamps, relay time (chosen) |
|--:|---|---|---|---|---|
| 0 | Reordering | 2 / 0 / 0 | 2 / 0 / 29 | 1 / 0 / 0 | 1 / 0 / 0 |
| 0 | Wrong clocks | 52 / 149 / 152 | 1 / 0 / 40 | 1 / 0 / 55 | 1 / 0 / 11 |
| 0 | Quiet days | 214 / 0 / 0 | 40 / 0 / 29 | 36 / 0 / 0 | 36 / 0 / 0 |
| 0 | Both | 270 / 19 / 149 | 46 / 0 / 40 | 47 / 0 / 55 | 44 / 0 / 11 |
| 2 | Reordering | 2 / 0 / 0 | 1 / 0 / 0 | 1 / 0 / 0 | 1 / 0 / 0 |
| 2 | Wrong clocks | 43 / 88 / 163 | 22 / 2 / 80 | 30 / 1 / 130 | 22 / 2 / 80 |
| 2 | Quiet days | 214 / 12 / 6 | 78 / 0 / 0 | 78 / 0 / 0 | 78 / 0 / 0 |
| 2 | Both | 294 / 45 / 169 | 95 / 3 / 79 | 107 / 2 / 128 | 95 / 3 / 79 |

Without concurrent changes and without Delta Chat, wrong clocks gave 64 / 107 / 170 before, and give 0 / 0 / 0 now.

## Options

**A counter per member,** odd while a member and merged by maximum, beside the timestamps for groups with Delta Chat. This was the plan; it is `variant_test.go` in
36072c7. It reads no clock at all, but for that reason it loses a later removal by somebody who had missed a removal and an addition. That
happened in 3% of the runs with correct clocks, where timestamps lose none. It also needs a second merge, and gains nothing in mixed groups.

**One merge, with permanent tombstones.** Chosen. A timestamp was already a hybrid logical clock, because a change is dated above the value that it replaces.
What had to go was the receiver's judgement of it. The header `Vostok-Departures` marks a sender whose list is complete and whose timestamps are causal.
Only other senders get the rules in `delta_chat.go`, and those read the relay's arrival time. Permanent tombstones give the gain in the quiet rows. Asking the relay for the
time before a change costs one request per change, and gives the difference between the last two columns.

Without a limit for future timestamps, a member could send the greatest number and never be removed. Above 2^40, one message therefore raises a timestamp by at most 1,024.
That alone was not enough: 100 messages to one device put it 100 steps ahead, and it then undid everybody else's removals and renamings. An announced change now wins over such a timestamp.

That dropped a documented promise: a timestamp over 10 minutes ahead changes nothing unless its change is announced. It is back, judged by the relay's arrival time. A member who has
missed the announcement would then keep a removed member until that time has come, so the timestamp counts once a second member has sent it. The four rows
with wrong clocks became 2 / 0 / 10, 45 / 0 / 10, 22 / 2 / 79 and 96 / 3 / 78.

Two further rules for Delta Chat were tried and dropped. Letting its announced addition win through `References` changed the last row to 100 / 4 / 70.
Also accepting a timestamp up to 61 seconds after the message's date gave 101 / 4 / 71.

## What stays

- The remaining misaddressed runs with quiet days were not traced one by one. A restored member who has read only messages of members who are as uninformed cannot know better.
- **Mutual removals.** A tie-break by fingerprint was planned. For a device that has applied one removal, the other comes from a removed member, and a concurrent notice equals a
  backdated one byte for byte. Any rule that gives one result in both orders therefore lets some removed members expel their remover at any later time. The members
  converge with their next messages instead (`TestMutualRemovalsConvergeWithTheNextMessages`).
- For the same reason, a removal that its author's departure overtakes is ignored. A removed member's concurrent addition stays, because Delta Chat passes it on without its author.

## Hidden addresses

Members pinned a mover's earlier certificate per group, until the mover's message allowed gossip. A member without the earlier certificate leaked the new one, and so did
a permission that overtook the addition of a blocked contact. No permission can cover a member who is added later, since only the mover knows whom they have blocked.

| Option | Outcome |
|---|---|
| Sign hashes of the blocked fingerprints into the certificate | Any contact could test who is blocked |
| A no-gossip bit alone | A new member who uses Delta Chat never reaches the mover until the mover writes |
| That bit, and the mover's device introduces itself to each new member | Chosen. It costs one hidden message per addition, and only for users who have retired their locator. |

The bit is in the flags byte of an existing notation, so that an update keeps its size.

That design lost mail which 8252bf8 delivered. With real processes, the mover offline and their former relay dead, the first message of a new Delta Chat member arrived
in 3 of 3 set-ups on 8252bf8 (an addition, a new group, a contact made after the move), and in none afterwards. The adder cannot tell that member from a blocked contact,
so one of the two must be wrong.

| Option | Outcome |
|---|---|
| The adder forwards the new member's mail to the mover | No leak, but it misses one-to-one mail, and Delta Chat does not encrypt to a member whose key it lacks. Not built. |
| The permission of 8252bf8, used by all members in all messages | Brings back both leaks |
| That permission, bound to the locator, and used only in the message that brings the mover together with a user of another program | Chosen. All 3 set-ups deliver, and both leaks stay closed. A blocked contact who uses Delta Chat gets the address if a member adds them, as on 8252bf8. |
