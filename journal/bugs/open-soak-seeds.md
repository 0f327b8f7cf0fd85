# Open failures of fresh seeds

**Found by** the virtual-time soak. In first runs, 4 of 1,500 seeds failed at 0201f1a, and 5 of 1,167 at 022c828, where we interrupted the run.

| Seed | Cause | State |
|---|---|---|
| 1799510979412 | Two holders divided a set | Passes after [that fix](failover-divides-a-set.md) |
| 1799510979437 | A [false alarm](checker-false-alarms.md) | Corrected |
| 1799513778193 | A cancelled message missed the siblings | Passes after that fix |
| 1799510980426 | The contact's former relay had closed by the first sync after day 30 | A known issue |
| 1799513779003 | Two devices left a dead relay, with no other in common | `siblings-split-without-any-shared-relay` |
| 1799513778566 | A false alarm like [seed 770123](checker-false-alarms.md): a relay closed with the update unread. With a `sync` before that, it passes. | Not corrected |
| 1799510980010 | A change that is concurrent with `move --now` is released at once too | Passes after [that fix](immediate-move-releases-merged-list.md) |
| 1799513778557 | An erased relay refuses mail until a device creates the account again. The sender shows the failure, and retries for 30 days. | `recipient-returns-late-to-an-erased-relay`; no fix was tried |
| 1799513778133 | Four devices learned a contact's new addresses 15 seconds after the delivery to the former one, and the update was sent again. We did not trace why. | `siblings-learn-a-move-after-the-release`; no fix was tried |

`test/faults` failed in 1 of 14 runs on an overloaded machine: three contacts got two versions of one burst. That history was not kept, and the cause is unknown.

## `scenarios/faults`

These runs shared 32 cores with other work, at a lower priority and at load averages of 40 to 370. The first, at 4d4338e, failed 6 of 6 seeds from 2027010900 on, and we interrupted it.
With `time_scale=30`, 11 of 12 failed. In those that we read, the three-node relay changed its leader without a fault, or faults ran up to 40 minutes late; we did not trace each late update or repeat.
With `time_scale=10`, at ceca439, 2 of 16 further seeds failed.

| Seed | Cause |
|---|---|
| 1, 2027010901, 2027010903 | Copies that a drain merged before the save was reported: a [false alarm](checker-false-alarms.md), corrected |
| 2027010900 | A list that no event has: an open false alarm |
| 2027010901 | [A stale `status`](status-from-stale-contacts.md), and [a failed move that took effect](failed-move-takes-effect.md) |
| 2027010912 | [A message dated in the future](digest-omits-future-messages.md) |
| 2027010924 | One contact got two payloads a minute apart, after faults of both relays and restarts of the device. We did not trace why. |

At f6b4282, 6 of 21 seeds from 2027011000 on failed, and we interrupted the run. Of the first 15, one failed. Five of the last six failed, at load averages above 100:
their median latency of chat without a fault was 12 to 27 minutes, against 2 seconds before. We read only samples of their 403 violations, and did not repeat those seeds on an idle machine.

| Seed | Cause |
|---|---|
| 2027011008 | [A locator whose address no device knows](locator-without-its-change.md), which can lose mail. Any seed can meet it. |
| 2027011015, 2027011017 | The updates that never arrived, and the wrong `status`, in the examples of the report: an open [false alarm](checker-false-alarms.md) |
| 2027011018 | Two versions of one burst. The second was queued an hour after its save, which fits a known issue. |
| 2027011020 | Repeats in a mailbox that no event had listed yet, which fits the false alarm of seed 2027010900 |
| 2027011015 to 2027011018, 2027011020 | Late updates and chat, and the repeats of 2027011016 and 2027011017. We suspect the load, and did not trace them. |

## The last soak

At 2582bf0, 9 of 5,000 seeds from 202701090000 on failed. 901af14 fails each shrunk schedule too, that of 202701093262 only with other seeds.

| Seed | Cause | State |
|---|---|---|
| 202701090003 | Without record relays, only a device that stays on the dead relay knows the contact | Two known issues: that device misses the move, and the contact has no lookup |
| 202701090520 | A device returns as a relay closes, and finds a further contact there. It repeats the update of a contact who has left that relay. If it returns a minute later, it does not. We did not trace why it ignores the forward. | `late-contact-on-a-closed-relay-repeats-an-update`; no fix was tried |
| 202701090752 | A clock that is set back restarts the hold (`rebaseHold`). The only holder then stops, and the device's failover delivers after 31 minutes. | `hold-restarts-before-its-holder-stops`; no fix was tried |
| 202701092436 | A holder's clock steps, and the contact's former relay has closed by the first sync after day 30 | Fits two known issues; we did not trace which |
| 202701092473 | An erased relay refuses a message. The sender shows the failure, goes offline a minute before its retry, and delivers when it returns. | We take it for a false alarm: the checker counts the backoff as a path. Not corrected. |
| 202701092636 | A device's clock is fast during its change. It repeats the update once the contact's former relay has closed. A slow clock does not cause that. We did not trace why it ignores the forward. | `fast-clock-repeats-an-update-after-a-shutdown`; no fix was tried |
| 202701092667 | Without record relays, the holder is unreachable when a sibling learns of the change, and again at the release. Both relays deliver. | Fits the known issue of `repeat-while-failover-holder-is-silent` |
| 202701093262 | A former relay delivers the update, and two devices that return together after 90 days repeat it. The shrunk schedule fails with 2 of 12 other seeds, at both commits. | A bug that we did not trace. It has no test, because we found no schedule that always fails. |
| 202701094276 | Without record relays, a burst stays with its first holder. That one cannot reach the contact's new relay for 23 minutes, and the device is off. | `first-holder-cannot-reach-the-contact`; no fix was tried |
