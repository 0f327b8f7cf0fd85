# The drain

## Problem

An old relay has to forward each message once, whether it was already in the
mailbox or arrives later, across crashes, chains and loops. The choices below
follow from counterexamples; none was decided by a measurement.

## Backlog and new mail

Each forwarding address has a UID range, fixed when the address is added. Mail in
the range is the backlog: a timer enqueues 64 messages or 1 MiB per transaction
and advances the cursor in the same transaction. Mail after the range is enqueued
by the transaction that stores it. No message is in both sets.

One cursor for everything would be simpler, and would keep the order. It costs a
timer row, a cursor write and a second transaction per forwarded message, and in
a mass move at least a sixth of all updates go to draining addresses. It is used
only for a target on the same relay: there, forwarding inside the delivering
transaction is recursive, and a chain of local accounts would copy a message once
per account in a single transaction.

The range is per address because of A to B to C with a dead B: C must get what B
already got.

## Loops

| Option | Outcome |
|---|---|
| Hop count | Ends a loop, but five targets per hop multiply a message by 5 to the power of the limit |
| `Delivered-To` fields | Ends a loop on each path, but the number of paths is still exponential, and each hop changes the message |
| The mailbox's deduplication (chosen) | A mailbox that knows the message does not append it, so it does not forward it: at most one copy per edge |

Deduplication also merges the two paths of A to B to C after A is pointed at C.

## The relay's own copy

The first version linked a device that never acknowledges, so that the mailbox's
one retention rule covered acknowledgements, IMAP expunges and expiry. It is now
a flag in the mailbox's row, which also spares all other mailboxes the lookup of
a drain.

Keeping every copy had a flaw: mail that all devices had already fetched could
fill the quota. The old relay then deferred new mail until the address retired,
although the new mailbox had room, and nothing that the user did freed any. A
full draining mailbox now deletes what every linked device has.

The address is retired only after its backlog is in the queue. Otherwise a relay
that was down for the whole 30 days could retire first and forward nothing.

## An old relay that is down during the move

In the full-size run, 3,790 of 350,000 old accounts never started to drain, about as many
as moved during the 20 s in which their relay was down. `move` had returned, and the
device had gone offline. Someone else has to retry the request.

| Option | Outcome |
|---|---|
| `move` waits for the old relay | It may be gone for good. |
| The new relay gets the old password, or a token | It could redirect the drain or empty the old mailbox, whose copy exists in case the new relay fails. |
| A MAC under a key that the old relay stores | A leaked backup would allow redirecting every account. |
| A new endpoint and retry loop between relays | Not built: a second durable queue with its own backoff and limits. |
| A signed order in a mail to the old address (chosen) | The delivery queue already retries for 30 days, and the new relay needs no change. |

The key is derived from the password, because the relay is down when the device needs it,
and no earlier request can be relied on. The cost is one Ed25519 key derivation and 33 bytes
for each account, and one submission for each mover whose old relay does not answer.

The first version's mail was empty. In soak seed 2620781756 a device moved while its old relay
had a full disk, and an old disk then erased the only other shared copy of the account record.
Its sibling fetched the old mailbox and still made a change without knowing of the move. The
order now carries the account state.
