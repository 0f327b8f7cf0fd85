# Damage, and leaders that are full or slow

## Problem

One flipped bit at the end of one follower's Pebble manifest ended with 166 of 560 confirmed messages gone from all three nodes. Pebble opened an earlier state, the node kept its place in Raft, and later led. A snapshot copied a damaged blob over good replicas, a backup of a damaged store succeeded, and a missing store started empty.

## Telling damage from a crash

A torn last write and a damaged last record look the same. The usual answer is a second fsync per commit. `HEAD` gets most of that for nothing: it is overwritten after each fsync and never synced, so it is exact after a kill or a stop, and a lower bound after a power loss. For the remaining window, each record says whether it began a write, and a later write proves that an earlier one was durable.

The manifest is written twice. Checking it against the log was the first plan, but by then Pebble has deleted the tables that the shorter manifest does not name.

## Repair

The first plan was the one rule of the design: a damaged node counts as empty. It has three faults. One bit costs a copy of the whole store and an election. Three nodes with three different bad bits would all empty themselves. And a node that empties itself while a peer is down stops the relay, though its log was fine.

So the repair follows the kind of data:

| Damaged | Repair | Why that is safe |
|---|---|---|
| A blob | Fetch it by ID | Blobs never change |
| The log | End it there | That is an old disk, which every start already assumes |
| Rows | Count as empty, once both peers are intact | Until then the log still helps the majority |

One node cannot skip a damaged record, since change sets are physical: later ones assume its reference counts. It keeps the prefix, and closes sign-ups, because a lost account's address would otherwise be free.

The tests found that Pebble retries loading a damaged table's statistics in a tight loop, and that the snapshot's rename synced only the target directory. After a power loss both names could then exist, and the next start removes the staging name recursively.

A black-box test found that a founder whose log was truncated just after the growth took itself for the only voter again, and recorded a loss that closed sign-ups. A change of voters is now flushed when it is applied.

## Slow leaders

Heartbeats now have their own connection. With it, a leader on a 40 kB/s link would lead for ever, so slowness needs its own rule. Four versions failed:

| Rule | Failure |
|---|---|
| Commits take 400 ms | Three senders keep each commit near 80 ms, while their own backlog reaches 27 s |
| 40 ms, if the followers commit three times as fast between themselves | The handover came after 4 s, but users who entered through the slow node stayed 3.6 s behind. The node now closes their connections. |
| It takes users again once a small probe is fast | An idle token bucket passes a small probe at once |
| The same comparison for large commits | In the surge a CPU-bound leader (678 ms against 202 ms) handed over, which dropped all connections at the worst time. Timing a sleep had not shown the overload. |

A leader is now slow only if it also moves under 128 KiB/s, or takes 3 s per commit. A leader with a slow disk and large commits under 3 s therefore stays.

Trying each node in turn, with no probe, was rejected on paper: it costs two elections whenever all links are equally slow.

## Rolling upgrades

A new leader would write rows that an old follower later has to serve. Sending the old change set format does not help with that. So an old peer is one more reason for a node to leave the leadership to others, and the first leader without such a peer converts the store.
