# A block turned a failed message into a submitted one

**Found by** an independent tester (a model). A contact's relay refused a message. After `contact block`, `history` showed it as `submitted`, also on the siblings. `dcdf494` kept it `failed`.

**Cause.** The block cancels the delivery, and a cancelled delivery counted as failed only before the submission, since it may have arrived afterwards.

**Fix.** It also counts as failed if every attempt of the message was refused. The rule reads the attempts and not the previous state, because a sibling can get the report and the block in one fetch.

**Test.** `TestRefusedMessageStaysFailedAfterABlock`.

**Cost.** One query per review of a cancelled message.

**Open,** found by another tester (a model) and caused by this fix. The rule sees only this device's attempts, so a message that a sibling's retry has delivered stays `failed` here after a block
(`TestKnownIssueBlockKeepsAMessageFailedThatASiblingHasDelivered`). No fix was attempted. The rule stays, because a false `submitted` hides a loss, and needed no second device.
