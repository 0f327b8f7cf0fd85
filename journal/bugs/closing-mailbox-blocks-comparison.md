# A closing mailbox blocked the comparison with siblings

**Found by** the fresh seed 20030796 in virtual time. It also failed with record relays, with six other values of `seed=`, and after a final phase of 27 hours.

A device sent a message, its relay closed before the siblings had fetched their copy, and all devices stayed offline for 45 days. The siblings never got the message.
The contact and the sender had it.

**Cause.** Under `run`, the comparison waited until each mailbox was either followed or marked as failing. A closing mailbox is never followed. If its drain has timed out
while the device was offline, the last fetch waits for the relay's proof, so no login fails either. With a dead relay, the device then sent no digest and answered none, indefinitely.
`sync` has no such wait.

**Fix.** The comparison does not wait for a closing mailbox. A sibling may therefore send a message that the last fetch also brings, and the device stores it once.

**Test.** `internal/simtest/testdata/comparison-with-a-closing-mailbox.txt`.
