# How the queue answers "is this delivery still queued?"

## Problem

A device resends after `absent`, and asks about 3 s after each submission. So the relay must never answer `absent` for mail
that is between its queue and the destination's disk, and the usual answer must be cheap. The queue is a log with a cursor per
destination, and a successful delivery writes nothing. It had no index by recipient. The model of the design had shown that
"anything is queued for that domain" is not enough: one full mailbox then hides the loss of all other mail to its relay.

## Options for the index

None of the losing options was built, so they have estimates and no measurements.

| Option | Cost of a delivery that succeeds | Why not |
|---|---|---|
| Scan the destination's stream | Nothing | A question reads the whole backlog of a dead relay, under the queue's mutex |
| A row per recipient at submission | One write, and one deletion later | A group of 100 writes 100 rows where it wrote one receipt |
| Memory only, rebuilt at each start | One map entry | A start would read every backlog row, and a 30-day outage has no bound in memory |
| **Memory for the window, rows for the rest** | One hash and one map entry | Chosen |

Mail moves from the window to rows, back to the window for a retry, and so on, so no order of reading the two places is safe by
itself. Instead, both store only the sequence of the section, and the cursor decides. A question copies the cursors and the map
entries under the mutex, and then opens a view. Every exception is committed before the cursor passes it, so the view has whatever
those cursors have passed. A sequence above them is queued. `TestSubmissionIsQueuedUntilItIsStoredAndNoLonger` checks that under
outages, lost replies, deferrals and power losses.

A row that says "queued" by itself was rejected: a retry whose log entry is lost to damage would leave it behind, and the device would wait for ever.

The design proposed sorted rows of IDs for handovers, like the fetched index. They are single rows of the same table instead. A handover
costs an RSA signature and a round trip, so one more row does not matter, and there is one lookup and one expiry scan.

## Positions

The receipt of a batch is the destination's position after its commit. Storing it per message would add a write. A stream keeps two
ranges of sequences in its cursor row instead, each with the last position of one epoch. A later position of the same epoch is safe, because
a store that has it has all earlier ones.

A mark that is recovered after a lost reply gives no position, and the device's question goes to the destination. The mark's own position
would be wrong: `accept-damage` can remove mail and keep the mark.

## State of a domain

`/progress` answered from what the relay knew, so a domain that anybody had written to was connected at once. Now each domain is probed
unless it has answered within a minute. A silent one is `down` after 3 s. Reporting "not known yet" instead would show whether the relay had
tried it before. A wrong `down` is harmless: it makes no device resend to a listed address.

## Earlier releases

A new version byte in the old frame would not do: an earlier release calls that malformed, and the sender retries for ever. Batches have new
frame types, so both sides answer *unsupported* and fall back to `/mxdeliv`. That route is kept for only a minute, because mail without
an ID to a relay that has upgraded is sent again later.

## Measurements

The machine had a load average of 50 to 270 on 32 cores, so only large differences would show. Old and new ran alternately.

| | `8252bf8` | New |
|---|---|---|
| `BenchmarkMesh/release=5s`, CPU-µs per delivery, with IDs at `8d8a3a4` | 79, 98, 106 | 86, 82, 114 |
| `scenarios/flood` cut to 30 relays and 3,000 accounts, deliveries per relay CPU-second, at `615d31f` | 10,624, 11,197, 9,919 | 9,265, 11,792, 9,918 |
| Probes in that flood | 740 | 411 |
| IDs that relays asked each other about, for 210,864 deliveries and 411 chat messages | | 339 to 346 |

Neither pair differs by more than its own spread. In the profiles of the flood, `POST /deliveries` has 0.4% of the relays' CPU time, where `/progress` had 0.1%.
The full flood was not run.
