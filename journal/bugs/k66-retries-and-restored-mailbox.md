# Retries lasted years, skipped the other relay, and a restored mailbox stayed full

**Found by** an independent tester (a model), and a model's reading of the code.

| Symptom | Cause | Fix |
|---|---|---|
| A message for a dead relay was queued again every 30 days | The 38 repeats assumed prompt refusals, but each expiry takes 30 days | An expired message is repeated once, and only if its domain is not down |
| A message that was too large for one own relay never went through the other | Repeats used the first relay | After a refusal without a ticket the user's relays take turns, for a size refusal once each |
| After a restore, a mailbox of fetched mail deferred chat for a day | The device believed that it had acknowledged the mail | A restore makes it acknowledge again |

**Not chosen.** A limit on a message's age: a sender who is offline for a month would then repeat no refused message, even for a relay that has returned.

**Tests.** `TestRepeatOfARefusal`, `TestRestoredMailboxIsAcknowledgedAgain`.

**Cost.** A mailbox that stays full is tried for 60 days.
