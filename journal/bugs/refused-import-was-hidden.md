# A refusal of imported mail was hidden, and final

**Found by** an independent tester (a model). After a forward to an address that did not exist yet, no problem was shown, and repeating the command sent 0 of 5 messages.

**Cause.** A refusal of imported mail counted as a delivery, so that it would not stall the drain.

**Fix.** The target's missing ranges record it as UID 0, which stands for all imported mail. That is reported and retried on request, but holds back no other mail. The report does not quote the reply, since a stored one ends a drain's extension.

**Test.** `TestRepeatedRequestResendsOnlyRefusedImportedMail`.

**Cost.** A retry sends all imported mail again, also if the target refused only some.
