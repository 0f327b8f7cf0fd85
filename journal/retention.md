# Retention and the update quota

These are decisions about correctness. Each rejected rule has a counterexample, which is a test in `internal/relay/mailbox`.

## When a device stops holding mail back

First rule: unlink a device that has not reported for 180 days. But a device reports only when it has fetched something. After 180 quiet days every device would be unlinked; the first to acknowledge the next message would be the only linked one, and would delete it under its siblings.

Chosen: a device is idle only if it has also *lacked a message* for 180 days (`TestIdleDeviceHoldsMailUntilItsLimit`).

## When chat expires

Delta Chat with several devices never deletes mail, and links no devices, so without expiry its mailbox fills and defers forever.

| Rule | Counterexample |
|---|---|
| 60 days after arrival | A user who returns after two years has lost all chat. |
| 60 days before the last login | The returning user logs in, and a sweep runs before the fetch ends. |
| After 60 days of regular logins that follow the arrival | None found. It costs one more timestamp per account. |

## Sharing the update quota

Anyone who runs a relay can send updates, they wait three years, and nothing is evicted. Junk must not keep real updates out.

- A fixed share per sending relay is either too small for the relay that most movers went to, or lets a few relays fill the quota.
- A usage row per mailbox and relay adds a row to every delivery, to guard against a case that almost no mailbox meets.
- Chosen: the first half of the quota is unmetered and costs no row. Beyond it a relay may hold one eighth of the free space. One relay then stops at 1/2 + 1/18 of the quota, and each further one takes a ninth of the rest. In `TestJunkFromOneOperatorLeavesRoomForOtherUpdates`, 50 other relays still deliver after one has sent all it can.

Subdomains cost nothing, so the share belongs to the registered domain. An attacker with about 80 registered domains can still bring the free space of a 1 GiB quota below the size of a whole chunk (computed, not measured). Updates are then deferred, not lost.

## A wrong clock

With expiry by the wall clock, one sweep on a machine whose clock is ten years ahead deletes every account, for good. Sweeps first went by a stored horizon that advanced at most three days per sweep. That protected nothing else, and the [expiry clock](expiry-clock.md) has replaced it.
