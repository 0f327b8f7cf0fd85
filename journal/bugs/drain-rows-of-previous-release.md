# Drains of release dcdf494 could not be read, and a retry skipped updates

**Found by** models reading the unreleased commit 26255ff, and two independent testers (models).

**Symptom and cause.** That commit added fields to a drain's row and to the reference of a queued forward, without new versions.
A row of dcdf494 then ended too early for its decoder. It also left the updates out of a retry after refused chat, assuming that
a target defers them. A stock relay, a block or a ban refuses them, and forwarded slices are not tracked.

**Fix.** Rows have version 4 and references version 2, and the earlier ones are read. The queue reports each refused slice, and nothing else about it.
The refusal is stored by target until a scan, or a repeated request, passes it to the drain.

**What failed.** Inferring refused slices from chat that a stock relay had refused missed blocks and bans, and refusals without chat.
Always repeating the slices stores them twice, because a first forward has no deduplication key. Tracking every slice costs a write of the drain's row for each.

**Tests.** `TestDrainOfRowVersion3Continues`, `TestRetryIncludesSlicesOnlyIfOneWasRefused`.

**Cost.** The two format versions, one table and one kind of origin. After one refused slice, all unfetched ones go out again, so the target can store some twice.

## Their lost forwards were not repeated

An independent tester (a model) read that a row of version 3 has no sequences, so no loss at its target overlapped it. Such a row now covers all sequences, until its first loss.
`TestChatThatRowVersion3HasForwardedIsRepeatedOnceAfterALoss` counts no repeat without a loss, one of the unfetched chat after it, and none after a second report.
The cost is that one repeat also for a loss of other mail; the target drops it.
