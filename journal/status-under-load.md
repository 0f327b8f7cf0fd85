# The status of a saturated relay

## Problem

`relay status` timed out on the saturated leader in the [surge on 500 machines](thousand-machines.md). The command counts all accounts, and
did so inside the request. The count ended with a caller who gave up, or after the 30 s of a follower's call, so no attempt ever left a result to reuse.

`BenchmarkStatus` has 350,000 empty mailboxes on one saturated core. There the slowest status took 9.6 s, while `/health` and `/metrics`, which count nothing,
took under 1 s. The leader of the surge also had drains and mail to read, and half of its time was stolen.

## Options

| Option | Verdict |
|---|---|
| Counters that each write maintains | Not built. Dormancy depends on the time, and a slice is stored without touching its mailbox's row. |
| Count periodically | Not built. It costs every relay 2% of a core, also when nobody asks. |
| Never wait, and show the previous count | Not built. A script that asks once an hour would never see a verdict that allows the stop. |
| **Count in the background, and wait for 5 s, or to the end if only the count can forbid the stop** | Chosen. The slowest status took 5.1 s, and those during the rest of the count do not wait. |

An outdated count is itself a reason not to stop. The write of the health check now takes the queue of chat, so that it does not wait for one turn among all uploaders. That was
changed by reasoning: the benchmark shows no difference.
