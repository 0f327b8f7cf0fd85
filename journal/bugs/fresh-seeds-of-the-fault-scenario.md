# Three of 45 fresh seeds of the fault scenario failed

**Found by** `scenarios/faults`, with five overlapping runs on ten cores, after the fix of the [repeats](repeat-to-a-contact-who-moves.md).
Each seed ran once, on the main branch of that time, built with added logging. The longest series without a violation was 32.

| Seed | Violation | Trace |
|---|---|---|
| 1421420 | `no_repeats` | The change replaced a record relay with a dead one, which left one of three. Two holders forced their releases within 13 seconds. That is a limit of the protocol, but the simulator reports a user's seeded record relays to the checker, which therefore saw two that worked. |
| 1344272 | `no_repeats` | Two forced releases within 40 seconds, after a move onto one of the record relays. We infer the same cause; that run did not log the failed requests. |
| 1350051 | `budget` | A device crashed in its second change, and uploaded it 18 minutes later. The standby's deferral had ended, and it sent the first version two seconds after the holder sent the second. |

Seed 1 failed 6 of 28 such runs before the fixes, and none of 53 while every failover shared the session key. After that was narrowed, 3 of 34 failed:
one for a set in two messages, and two for `no_repeats`, one of them traced to the cause of seed 1421420. With eight runs at once the clock falls behind, and most fail.

After the fixes of the [forced releases](two-forced-releases.md) and the [divided set](failover-divides-a-set.md), seed 1 passed its first 21 runs, two at a time on eight cores, 50 seconds apart.
Before them, three runs that started together on those cores failed 19 of 22 times, mostly for `reach`; we infer that the clock fell behind. The two figures are not comparable.

**Not fixed: seed 1350051.** A version that is uploaded after the end of the deferral makes a second set: `TestKnownIssueUploadAfterTheDeferralCostsASecondSet`.
With the upload 10 minutes earlier, that schedule has one set. A longer deferral would miss the 30 minutes.

**Lead.** A device could ask a record relay before it chooses it.
