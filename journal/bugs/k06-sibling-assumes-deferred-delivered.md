# A sibling counted a deferred message as delivered

**Found by** an independent tester (a model).

**Symptom.** A full mailbox deferred a laptop's message. The phone showed nothing pending, and did not repeat it when the sending relay died.

**Cause.** A delayed attempt without a ticket counted as delivered once its domain was connected. A domain that defers is connected all the time.

**Fix.** At that point the sibling submits the message once, and then has a ticket of its own.

**Not chosen.** Reporting deferrals per domain lets one full mailbox reopen everybody's mail.

**Test.** `TestSiblingKeepsADeferredMessagePending`.

**Cost.** A message that is delayed for over 5 minutes is submitted once more by each sibling. The recipient drops the repeats.
