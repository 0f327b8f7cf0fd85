# One definition for each protocol timer

**Problem.** Devices and relays must agree on several durations, but each side had its own constant, and only comments
said why a value was safe. More than ten constants meant 30 days.

**Decision.** `internal/timing` defines the timers that a promise names or that two parties share. Its test has the inequalities
between them, each with its reason. Callers use the constants directly: an alias in each package would have kept two names for each.

| Quantity | Definitions before |
|---|---|
| `DrainDuration` | The relay's default, the ledger's, the absence after which a device distrusts its relays, and the 32 days of a relaxed shutdown notice, which are a drain and the spread of moves |
| `UploadLifetime` | The holder's and the device's |
| `QueueLifetime` | The queue's, and the number of prompt lookups |
| `OutageThreshold` | The queue's, the ledger's and that of `announce` |

`HandoverTimeout` is also 30 days, but concerns other servers' queues. Four values stay in their packages, because they only happen to be 30 days:
`chat.maxWritingAge`, `account.inactivityGap`, `mailbox.recoveryPeriod`, and `drain.defaultDuration`, which describes stored rows.
`StandbyDelay` had two meanings, and the second is now `ReleaseAlignment`. The checker keeps its own constants, so that it notices a wrong one.

**No value changed.** The compiler's listing (`go build -gcflags=-S`, without positions) is the same before and after
for all 18,121 functions of the 16 changed packages. It omits static data, of which only `ledger.lookupBackoff` uses a timer.

**The tightest inequality** is the deferral: the hold, the longest deferral of a standby and one round take 29 minutes and 50 seconds of the 30.

## What the inequalities found

| Suspicion | Result in virtual time |
|---|---|
| A locator write backs off by the length of the outage, up to a day | A bug. Two contacts left a dead relay while their record relays were down for 100 minutes. On 4 of 6 seeds they reached each other about 90 minutes after the outage. |
| After a day of failures, a device retries its upload only hourly | Wrong: `MaxCheckInterval` caps that while a contact is pending. Updates arrived 1 to 13 minutes after outages of 24 to 26 hours. |
| A ping, a survey and `ForwardDelay` exceed the 20 minutes for sending again | Wrong: `ForwardDelay` does not apply while the former relay is unreachable. Eleven runs took at most 12.5 minutes. |

`MaxLocatorRetryDelay` now bounds the locator's backoff until the record relay counts as dead, after a week. Bounding it only while no copy has the list
would save requests, but the relay of that copy may die, or the contact may not know it. A record relay that is down costs each running device that has
a write pending 144 requests a day. The test is `record-relays-return-after-two-moves.txt`.

That left a contact up to a day late if all three returned after more than a week. The bound now also holds for a dead record relay, unless the other two of
each certificate that names it have the list. Bounding it without that condition is simpler, but each relay that dies would then cost 1% of the users of 300
relays those 144 requests a day for good, and each of their syncs a wait for the dead host. A retry is still slow if both others then die before the weekly renewal shows it.
