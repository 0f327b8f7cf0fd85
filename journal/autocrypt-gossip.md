# Announcements compared with Autocrypt gossip

## Problem

Autocrypt already spreads certificates. Each message carries the sender's, and a group
message can carry the other members' in `Autocrypt-Gossip` headers. The relay list is
part of the certificate, so it spreads too, with no extra message and no help from a
relay. If that were enough, the outbox, the chunks and the flood would be unnecessary.

The requirement is that every eligible contact has the new list within 30 minutes,
including contacts who have been silent for months.

## Reach

These figures come from a model, `go run ./bench/gossip`, and not from real traffic.
It simulates 2,000 movers with 400 contacts each. Each pair, and each group of 10, has
a log-normal message rate with a median of one message per person in 60 days: 16% of
pairs write weekly, and 21% less than yearly. The model favours gossip in two ways:
every group message gossips every key, and the mover answers at once whatever arrives
during the 30-day drain. It leaves out contacts who share several groups with the mover,
which would help gossip.

"Lost" is the share of contacts whose next message, within three years, goes to the old
address after the drain has ended.

| Contacts in a group with the mover | Mechanism | 30 min | 1 day | 30 days | 1 year | Lost |
|---|---|---|---|---|---|---|
| 25% | Autocrypt header | 0.8% | 15.0% | 63.1% | 86.8% | 15.4% |
| 25% | Header and gossip | 0.8% | 15.7% | 65.6% | 87.4% | 14.5% |
| 50% | Autocrypt header | 0.8% | 16.9% | 68.1% | 90.3% | 12.2% |
| 50% | Header and gossip | 0.8% | 18.3% | 73.0% | 91.4% | 10.5% |
| 90% | Autocrypt header | 1.0% | 19.8% | 76.0% | 95.8% | 7.1% |
| 90% | Header and gossip | 1.0% | 22.4% | 84.9% | 97.8% | 4.0% |

Gossip adds 2.5 to 8.9 points at 30 days, and nothing at 30 minutes. With half of the
contacts in groups, a mover with 400 contacts loses 42 of them; for 350,000 movers that
is 14.7 million broken pairs. Other rates change the percentages but not the cause:
both mechanisms travel on chat, and the contacts at risk are those without chat. If the
old relay dies without a drain, the loss is greater still.

An announcement does not depend on activity. It reaches every eligible contact once the
hold of 12 minutes has passed.

## Cost

Measured with the real formats on one core of a busy machine, so the times are rough.
Group messages are from `go run ./bench/gossip`, updates from
`go test ./internal/keyupdate -bench Apply`. The time is to decrypt the message and
verify all certificates in it.

| What one recipient fetches | Bytes | Time |
|---|---|---|
| Update, slice | 2,085 | 0.33 to 0.37 ms |
| Update, whole chunk of 200 | 26,323 | 5.9 to 6.1 ms |
| Message to 10, without / with gossip | 4,199 / 15,423 | 0.7 / 4.4 ms |
| Message to 50, without / with gossip | 11,731 / 67,813 | 1.5 / 17 ms |
| Message to 200, without / with gossip | 40,017 / 264,291 | 6.2 / 62 ms |

Gossip is not free. It adds 1.1 kB per member to the copy of every member, so its
volume is quadratic in the group's size, and a fixed schedule pays it whether or not
anybody has moved. Announcing a move to 400 contacts is 834 kB of slices, once. One
gossiping message in a group of 50 adds 2.8 MB.

Its advantage is that the load is spread out. Announcements concentrate 140 million
deliveries into the hours of a shutdown, and the relays must be built for that.

## Other differences

| | Gossip | Announcement |
|---|---|---|
| Can a third party forge or regress a list? | No: it is signed and versioned | No, for the same reason |
| Who learns the mover's contacts? | Members see each other, as in any group | The outbox relay sees the addresses; recipients see nobody else |
| Does the mover know who was reached? | No | Yes, for each recipient |
| Works when the mover stays offline? | Only once some member has the list | Yes, once it is uploaded |
| Reaches people who are not the mover's contacts? | Yes: new group members | No |

A third option was to put gossip into updates, so that one update repairs several
lists. It fails on privacy, because it tells each recipient whom else the sender knows.
Delta Chat also ignores gossip in unsigned messages.

## Decision

Announcements carry the promise. Gossip stays for what only it can do, which is to
introduce group members to each other, and as a second path when an update was lost.
It is sent when a member is added or a stored version has changed, not on a schedule.
Both feed the same merge function, so stale gossip cannot undo an update.
