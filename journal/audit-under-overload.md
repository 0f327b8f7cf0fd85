# A verdict that an overloaded relay cannot falsify

## Problem

[The surge on 500 machines](thousand-machines.md) reported 170,634 missing updates. An estimated 95% were in mailboxes that the audit had failed to read, and the audit had begun with mail still queued. Neither fact was at the top of the report. On one machine under load, seed 930016 of `scenarios/faults` had also started its audit too early.

## The audit

It gave up after eight attempts, or about 90 seconds, and the checker took the absence of events for an empty mailbox.

| Option | Outcome |
|---|---|
| Do not count the answer "overloaded" as an attempt | Built first. Overload also shows as evictions, timeouts and `NO [UNAVAILABLE]`, each of which would need its own case. |
| **Retry every failure for the user's 10 minutes, as a device does** | Chosen. Only rejected credentials keep the limit of eight attempts. A crashed relay now occupies the audit longer, in a run that fails anyway. |

A user whose audit still fails gets the event `AuditFailed` and no verdict. The run fails, whether or not the relay had a fault.

## Settling

An upload with a recipient on a dead relay stays released for 30 days, so the wait must ignore some uploads. It ignored all of a relay's once their count had been constant for 150 seconds. The count does not change while such an upload still delivers to running relays. Those 150 seconds are 1.25 real seconds in `scenarios/faults`, and its calendar jump also ends the second timer, which allowed for a takeover.

| Option | Outcome |
|---|---|
| A longer timer, or one in real time | Rejected: some load exceeds any timer, and all hosts of a large run wait for it. |
| Scan the stored uploads for each status | Rejected: after a sudden death, each poll would decode every upload inside the measured window. |
| **The holder keeps the domains of each idle upload's remaining recipients** | Chosen. A relay has settled if no upload is sending, and every remaining recipient is on a relay that is gone, or was declined by one that lost its disk. Both timers are deleted. |

Reading the code showed two more early ends. A new leader reports empty queues until its services have started. And one status request that timed out, as on a saturated relay, ended the wait on all hosts. Both now count as busy.

Still inexact: a relay with mail queued for a dead relay has all its drain backlogs ignored, because the status does not count them by destination. Work that only a device knows of, such as a resend, is not waited for.

## Ratios

The relays' usage covers all deliveries, so the report divides the audited deliveries by the audited share. The audit's own CPU time is divided by it too. That is pessimistic, because this time includes the idle relays.

## The test with a lost host

With the stall timer gone, `TestLostHostLeavesAVerdictOnTheOtherPairs` took between 23 and 125 seconds. The loss races with the moves, and that decides which of the product's
timeouts expire. In 16 runs at a load of up to 700, the relays settled after 6.6 to 15.5 simulated minutes. The last updates of three runs that I read arrived after 2, 11 and 16
minutes, which match no timeout, `OutageThreshold` and `DeferralTimeout`; I did not confirm that on the holders. They run on the simulated clock, so load hardly lengthens them.
Raising `settle_timeout` from 30 minutes to an hour was tried and taken back: it is a criterion of the test, and no run has needed more than two thirds of it. A fixed moment for the loss was rejected: real processes
cannot keep one under load, and the race is what the test is for.
