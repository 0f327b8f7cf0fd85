# Gossip, timestamps and absent members

## Gossip

Gossip counted as done once a message was submitted. If that message died with its relay, a member lacked
keys and silently skipped their holders. Marking it done on delivery would tie group state to the ledger.
Instead the decision is stored in the message, which the ledger resends until it arrives, and a message
that may never arrive (a file, an expiring one, a deleted one) does not count. Groups of up to 8 always
gossip, at about 0.8 kB per member. A delivery for a member without a key stays pending, and its message
asks for all keys.

## Timestamps from the future

A member who sent 2^48-1 could not be removed. Options:

| Option | Fault |
|---|---|
| Clamp to the receiver's time, as core does | A device that fetches late clamps to a time after the removal, and adds the member again |
| Raise the ceiling | Any ceiling has a greatest value, and core's removals still lose against it |
| Ignore the future | A removal by an honest member whose clock is ahead is lost |
| Ignore the future, but apply an announced change once, in order of arrival | Chosen |

Two announced changes with future timestamps can apply in different orders on two devices. They converge
once those times have passed, or with the next announced change.

## Absent members

Messages name a removed member for 60 days. Keeping that for ever would not help with core as the sender.
A device that returns drops the old members that a message omits, but keeps their timestamps. An addition
wins a tie, so any member who knows better restores them.

## Hiding a new address

Other members gossiped a mover's new certificate to a contact whom the mover had blocked. Never gossiping
after a retired locator would leave every later group with a dead address. The earlier certificate is
pinned only in the groups that exist at the retirement, and only until the mover writes there with nobody
blocked. Core's gossip cannot be controlled.
