# Replicating a relay

## Problem

A relay that has absorbed 80,000 migrants holds the only copy of their mail and
of their held announcements. It has to survive a machine, with the same code
above the store, and with nodes that come back on an empty or an old disk.

## What goes into the log

| Option | Result |
|---|---|
| Commands, executed by every node | Not built. Every transaction would need a serialized form and deterministic execution, and transactions read the clock and draw random Message-IDs. All three nodes would pay the full CPU cost. |
| The change set of each commit group | Chosen. The store needed one interface with two methods, `Commit` and `Confirm`. No service changed. |

With change sets only the leader can execute a transaction. A follower could
still end TLS and call the leader for each operation, but that needs a remote
form of every store operation, which is the first option again. So followers pass
the user's TCP bytes to the leader. The first sketch wrapped those bytes in the
nodes' mutual TLS. That costs the leader, the busiest node, a second handshake
and a second cipher pass for data that is encrypted already, so an HMAC over the
user's address replaced it. The cost of this choice: three nodes add no capacity.

Reads use ReadIndex, one heartbeat round for all waiting reads. A lease would
save that round, but a paused virtual machine breaks it, and pauses are among the
faults that must not give a wrong answer.

The services are stopped at the end of a term and rebuilt from the store at the
start of the next. A handler of the old services could outlive its term and
write during a later one, with callbacks into a queue that no longer runs. So the
node reopens the store when it steps down, and old references fail.

## Old disks

Raft assumes that a node remembers its vote and what it acknowledged. Let A lead,
B acknowledge entry x, and C lag. B comes back on yesterday's image and votes for
C. Entry x was confirmed, and is gone. Nothing on B's disk shows the rollback.

| Option | Result |
|---|---|
| Detect an empty disk, and rejoin under a new ID | Misses old disks. |
| A restart counter that peers remember | An image taken while the node ran has the current counter. |
| Abstain until caught up from a leader | Safe, but deadlocks when all three restart, as after a power loss in one rack. |
| A vote floor | Chosen. |

Every start counts as a possible loss. The node asks both peers for their term
and last entry. Any entry that it helped to commit is on one of them, and any
candidate that it voted for has that term on disk. So it refuses votes up to the
greatest term, refuses candidates behind the most complete log, and does not
campaign until it has that log. When all three restart, the node with the most
complete log passes everyone's floor, so there is no deadlock. A peer that answers
drops the earlier process's stream first, so no forgotten acknowledgement is
counted afterwards.

The price: a node that restarts while another is down waits for it. That is
inherent. The two histories, with and without a rollback, look the same to the
two nodes that are up. A replacement for the missing node ends the wait.

Four things were missing from the first version of this rule:

- The leader remembers what B acknowledged and never resends it. Its next
  heartbeat makes the library panic with `tocommit(698) is out of range`. The
  library cannot reset one follower, so B compares the leader's record with its
  log and, if they differ, joins in a later term. That forces one election.
- A node that gets no ticks, so that it cannot campaign, never times out its
  leader, and with CheckQuorum would refuse every candidate. It calls
  `ForgetLeader` after an election timeout of silence.
- A sole voter that sends entries before its own fsync can fall behind its
  learners after a power loss. It is then under its floor, and nobody else can be
  elected. Only a leader of three voters sends early.
- If the peer that set the floor loses its disk, the floor names an entry that no
  longer exists. It is recomputed, downward only, whenever a peer reconnects.

The fault soak found a fifth, in 2 of 200 seeds, as the same panic. The leader had
stepped down for lack of a quorum, so its answer reported no acknowledgement, and B
joined in the same term. A heartbeat was still in the leader's send queue. Limiting
its commit index to B's last entry would stop the panic, but could commit a
conflicting entry of the old disk. Joining in a later term whenever no peer leads
would disturb elections in progress. B now closes its inbound streams at the end of
the recovery, and a new stream discards the queue, so B sees only messages that were
created after both answers.

Node numbers never change. A replacement is the same node with an empty disk, and
a generation number keeps the old machine out. The only Raft configuration change
is the promotion of both learners when a relay grows.

## Elections without a timeout

Two failed seeds of the [fault soak](soak.md) came from a relay that had a majority and no leader, because
Raft waits 1 to 2 s before any election. A shorter timeout would depose leaders on a busy machine.
A node instead campaigns when it has evidence, which costs nothing if it is wrong: the pre-vote
changes no term, and a leader's other follower refuses it.

| Evidence | Gap between two writes, before | After |
|---|---|---|
| A follower answers the leader in a later term, as after an old disk | 965 to 1,869 ms | 5 to 22 ms |
| The leader's connection has closed, and three heartbeats are missing | 944 to 1,809 ms | 332 to 615 ms |
| A peer connects while there is no leader | 100 to 1,007 ms | 83 to 306 ms |

Each range is of 12 clusters in one process, with disks in memory and the default tick. The last two
rules wait 200 ms times the node's number, since two followers that campaign together split the vote. With real
processes under load, the outage after SIGKILL fell from 1.35 s (1.28 to 1.35) to 0.80 s (0.77 to 0.80),
in three alternating runs of `07c74a7` and `a98076a`. A silent leader still costs the timeout.

The first version of the first rule also fired during a handover, where the later term is the successor's.

## A disk that hangs

The Raft loop writes the log and the store itself, so a hung or full disk blocks
it. The peers elect another leader, but the blocked node never learned of that:
it kept its users' connections and reported itself healthy. A watchdog now
withdraws it after 3 s. It counts its own ticks and not the wall clock, so that a
paused process does not trip it on waking.

## Do the tests notice?

Each mechanism was removed in turn, and `internal/relay/replica` was run:

| Removed | Result |
|---|---|
| The vote floor | History not linearizable, 3 of 3 seeds |
| The fsync of the log | History not linearizable, 3 of 3 seeds |
| The later term after lost entries | The library's panic |
| The confirmation of reads | An isolated leader answered, 4 of 4 cases |

## On separate machines

Commit 2653dd4, three one-core virtual machines and a fourth for the peer relay
and the clients, 140 s. Faults: power loss on each node in turn (the leader each
time), power loss on all three twice, once with node 1 then on a disk image 50 s
old, an empty disk, two partitions, a one-way partition of the leader, and a
pause. 1,589 messages and 775 announcements each arrived exactly once in each of
40 mailboxes, and 7,674 record operations were linearizable. The longest gap
between two successful record operations was 4.1 s; the whole relay was without
power for 2 s, twice.

That run also showed a deposed leader logging one error for each request in
progress. Those records are now dropped.

## A conflict that denied a stored write

The old-disk fault once gave a history of 254 record operations that was not
linearizable. The test did not print the history; it does now.

The suspects were the row cache, the overlap of commit groups, reads that share
the rounds of writes, and the recovery. Reading them found nothing, and 48 reruns
and 565 further old-disk cycles passed. But net/http resends a request whose
reused connection closes. If the leader dies between a commit and its reply, and
another device replaces the record before the copy arrives, the copy gets
`conflict`, which promises that the write changed nothing. This is defect 1 of
independent-check.md, which had been fixed only between relays.

With a crash at `relay.records.after-write` added to each old-disk cycle:

| API client | Runs | Cycles | Histories that are not linearizable |
|---|---|---|---|
| Before | 6 | 215 | 5 |
| After | 6 | 211 | 0 |
| After, all runs on three cores | 12 | 141 | 0 |

Each of the five failed at a write that another client had seen, and whose own
caller got a conflict with its successor. The original history is lost, so that
it had this cause is an inference.

The first idea was to count each HTTP request as one operation in the test. That
would have hidden a broken promise of the API, so the model is unchanged. The API
client now counts its attempts, also the one on an IMAP session that precedes a
fallback to HTTPS, and applies the relays' rule (`ReplaceAmbiguousConflicts`).
Vostok's client merges after a conflict, so it lost nothing.
