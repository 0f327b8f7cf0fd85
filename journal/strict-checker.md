# A checker that judges each delivery by its own path

## Problem

The checker of `7266670` passed a relay that forwarded nothing, and an update that was five hours late if any relay had a one-second fault every 25 minutes. Any fault restarted every deadline, and a lost disk excused every user of that relay: 200 seeds had 11,397 exempt deliveries in 277,606 checks. It also read the announcement API, so each change of the protocol changed the checker. Between hosts it compared two invertible Bloom tables, which cannot express an exemption, so pairs near a loss and all second updates went unjudged.

## Options

| Question | Options | Choice |
|---|---|---|
| How a fault moves a deadline | Restart it at the end of the fault; pause it | Restarting lets brief faults on the path add up to any delay. Pausing alone leaves no time for a backoff that has grown during the fault. So a blocked period counts twice, up to a restart. |
| What a path is | Follow the protocol's own messages; derive it from faults and client events | The second. The lease replaced the announcement protocol after this checker was written, and one function had to change, the one that lists an upload's recipients. |
| Several hosts | Tables that cancel; send all histories to one host; exchange the senders' events | The third. Senders' events are few: about five per change and two per message, against 400 deliveries per change. Local and remote pairs then share all code, and the tables and the estimated movers went away. |
| Agreement between hosts | The dissemination barrier; one host collects | With a host missing, the barrier gave different results on different hosts, so their numbers of rounds could diverge. The collector costs H requests per round instead of H log H, and its result includes the lost hosts. |
| Addresses of devices | Bind to loopback addresses; a proxy before every relay; a prefix on each connection | Binding works on one machine only. A proxy would carry every handshake of the surge. The prefix costs the relay one goroutine and two system calls per connection, inside the measured CPU time. |

## Virtual time

`prototypes/virtual-time/RESULTS.md`, at commit `bb0c9f2`, has the measurements that chose it. Schedules became text because a shrunk failure should be a test without translation. Crash points find their machine by the goroutine's profiler label, which child goroutines inherit, so the product passes no machine identity around.

One binary holds all mutations, selected by an environment variable. A mutation of `format/cert` rebuilds nearly every package, so separate builds would have cost that 27 times.

A mutation can become harmless. Removing only the wait for a newer version gave three sets at first, and one on a later commit, where the newest holder delivered first and the others saw its report. It now removes all knowledge of newer versions.

## Wrong guesses

Each was a false alarm that the soak or a test showed.

- A request without a `ChangeSaved` event is no burst. The client publishes a change before its local commit, so a sibling can announce one that the crashed device never saved.
- The first copy that anyone read is the first that arrived. An old mailbox can be destroyed or retired unread, after it has forwarded its copy.
- The audit takes no time. At time scale 120 its 9 seconds were 18 minutes, and devices at the end of its order missed their deadline.
- A status in the audit can be compared with the mailboxes. The audited device sends what it owed to mailboxes that were already read.
- A scaled clock scales everything. Socket timeouts and elections keep real time, and at scale 120 one of them takes a third of the deadline. Such runs now allow 5 real seconds after a fault on the path, and count each use. Only virtual time and scale 1 test the 30 minutes exactly.
- One payload twice in a mailbox is always a repeat. A user with two addresses gets two slices, and a move forwards both.

A review by a model that had not written the checker found six histories that it wrongly exempted: a restore excused mail that its backup must have contained, and any long outage of any relay that either user ever had excused a repeat. All six are now tests.

Garbage was first collected every 30 virtual seconds. A client that resubmitted a deferred 600 kB message every 3 ms then grew one run to 126 GB, and stopped the machine. Collection now follows the number of segments, and a run is limited to 4 GiB.

## What it found in its first soaks

A sibling that uploaded before it had fetched, and so addressed a contact twice. A deferred slice that each lease queued again. Mail lost on an erased relay, first for want of marks, then for local deliveries, which have none. An update lost in an unfetched mailbox of a relay that closed cleanly. Chat and forwards refused for good after 44 seconds without DNS. A hold that ended when the holder's clock stepped.
