# A restore revived a stopped drain, which retired the user's only address

**Found by** a model's reading, and then shown in virtual time: two devices remove each other's address, the merge keeps one that is draining, and its relay is restored
from a backup that has the drain. A month later chat was refused permanently, in four of four seeds that kept that address.

**Cause.** A device sent the request that stops a drain once per list version.

**Fix.** It sends it again when it notices a restore or a rollback. Checking at each login was rejected: it would also undo an operator's `relay forward`,
and fight a sibling that has another list with the same version.

**What remains.** The relay cannot know of the stop if no device connects before the drain ends (`TestKnownIssueRestoreRevivesAStoppedDrain`, `TestKnownIssueOldCopyServesWithoutAWitness`), or if the operator had stopped it. This is the converse of
a [lost drain](k65-drain-and-the-only-copy.md).

**Test.** The schedule `restore-revives-stopped-drain`. **Cost.** One request per restore and address that may have drained.

## A fix without a device, undone

In `c9c1ded`, a drain retired its address only in an epoch in which it had been requested. An independent tester (a model) showed two worse bugs, which need no stopped drain:

- A restore on day 33 from a backup of day 28 reopened a retired address. Its owner's device had stopped fetching it and never repeated the request, so after `move --no-forward` the relay accepted mail that nobody got, without end.
- The relay reported an end one day ahead, so a device that synced more often never reached the end, at which it repeats the request. The drain still ran on day 42.

The second is repairable by reporting the true end. The first is not: in the backup, a drain that was later stopped equals one that later ended. A refusal at least tells the sender.

## An undone retirement

So the retirement cannot be prevented, but it was also permanent: the returning device repeated the stop, got `retired`, and kept a current address that refused all mail.

**Fix.** On a store that has been restored, a stop with a greater version than the drain's reactivates the address. A device sends a stop only for an address of its list, and fetches those,
so no mailbox opens without a reader. Every drain still ends on time. Vostok senders repeat refused chat for about 30 days.

**Tests.** `TestRepeatedStopReactivatesAnAddressThatARevivedDrainHasRetired`, `TestReturningDeviceReactivatesAnAddressThatARevivedDrainHasRetired`.

**Open.** Mail is refused until a device connects. After a disk rollback, which begins no epoch, the operator has to run `relay forward` and then `relay forward --stop`.
Reactivating on every store would let a device that has missed a move, and makes a change of its own, reopen any retired address.
