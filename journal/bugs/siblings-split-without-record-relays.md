# Without record relays, two devices never merged their lists

**Found by** the soak, seed 1799493916393. Two devices left a dead relay for different ones. Contacts kept the greater version, so the other
device got no more mail.

**Cause.** The only copy of the account record that both knew was on the dead relay.

**Fix.** Both still know the same contacts, and every Vostok relay stores records. An account that was created without an independent record
relay merges each version with a fallback record on up to eight of its contacts' relays. The merge is the compare-and-swap of the account
record, so the later device sees the earlier one's change, and then writes to its relay. Nobody polls.

Each host has its own key. With one for all, an independent tester (a model) found a user's other contacts' relays by reading that key there
(`TestFallbackRecordHasAKeyPerHost`).

**Rejected, by argument.**

- A contact reports the split: it cannot tell two concurrent lists from two successive moves.
- Writing only when the old relay fails: that relay can die after the first move, before the second device has read it.
- Direct reads by a device that has no working relay: each outage would show its IP address to its contacts' relays. Such a device
  finds its sibling when the user moves it.

**Tests.** `TestSiblingsWithoutRecordRelaysMergeAfterTheirRelayDies`, and the schedule `siblings-merge-without-record-relays`.

**Cost.** Only for such accounts with several devices: up to eight record operations per device and version, twice after a conflict.
Those relays see that several moves belong to one unnamed account.

**Open** if no contact is on a working Vostok relay, or if a device moves to a stock relay, which passes no records on
(`known-issues/siblings-split-without-any-shared-relay`). Two devices without a common party cannot meet.
