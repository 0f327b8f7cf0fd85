# Five wrong answers during a shutdown

**Found by** an independent tester (a model).

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| Safe to stop 6.4 days after a fetch | Logins are stored once a day | The relay remembers each login and disconnection in memory. For the time before its start it assumes the latest that the stored day allows. | `TestVerdictCountsTheWeekFromTheLastLogin` |
| 450 for chat that its recipient had fetched | The retry was compared with that stored day | The retry looks the message up, and asks whether it was [fetched](k26-unfetched-chat.md) | `TestClosedRelayConfirmsChatOnceItIsFetched` |
| No notice for an account that was resumed or created later | The mailing passes each address once | Such an account is marked, and gets the current notice once it receives mail | `TestResumedAndNewAccountsGetTheNoticeOnce` |
| One large damaged message stopped `minimize` | Only the second reader gets the notice | It reads again, and counts the damage in its summary | `TestMinimizeContinuesAfterALargeDamagedMessage` |
| No warning on a restored device | The original had acknowledged the notice after the backup | A restored device asks each relay's `/info` once | `TestRestoredDeviceLearnsOfAShutdown` |

Storing every login would have been simpler, but makes each connection a write.

**Cost.** One map entry per account that has logged in. A restart can delay the verdict by up to two days.
