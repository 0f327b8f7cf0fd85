# Open bugs of devices, groups and timers

Independent testers (models) found these on real processes. Each has an expected-failure test.

## Tried and undone

Each change made its expected-failure test pass.

| Bug | Attempt | Why it was undone |
|---|---|---|
| An addition by a blocked member is ignored | Applying the announced addition | A blocked contact can then add a second key of their own, with no message shown, and read on. The member appears with anyone else's next message. |
| [A restore ends invite links](k52-invite-link-lifetime.md) | Transferring the links to the restored device | `TestRestoreKeepsNoLinkThatMayBeWithdrawn` failed: a removed member's link worked again. A lost device may also have withdrawn a link offline. |
| [Mutual removals, and a change that was passed on](k53-removed-member-changes-group.md) | Accepting a removed member's removal of their remover | A removed member expelled the remover two days later, against C20. A backdated change equals a concurrent one byte for byte. Reverting changes had expelled valid members. |

**[The first reply after an upgrade from 7266670 turns off a timer](k50-timer-missed.md).** That release stored no timer, and Delta Chat reads a missing header as off,
unless the message in `References` had no timer either. A reply to the notice kept the timer in 40 of 40 runs, which is why the test used to pass; a reply to a
later message turned it off in 40 of 40. Referring to an older message would therefore work, but the profile cannot tell which had no timer, and `References` also
orders the chat (D15). That was not built.

## Argued, not tried

| Bug | Cause | Why no small rule fixes it |
|---|---|---|
| A sibling of 7266670 updates a deleted contact | That release has no deletions | Only a block stops it, and that would discard the contact's next message, which must undo a deletion |
| [A restore restarts timers on stock relays](k51-expired-text-returns.md) | They report no acknowledgements | Fetched and unfetched mail look alike, and expiring the latter loses it. Devices would have to flag all mail that they fetch. |

## A lead that stays

`ApplyObservations` counts a domain that the observing relay has not probed yet as down. A test of that function (`TestKnownIssueUnprobedDomainCountsAsDead`) confirmed that two such answers 10 minutes apart
make it dead, which can repeat updates; it was not shown on real processes. The relay must have forgotten the domain between the two, and its probe must outlast the
device's second request. Ignoring such answers would let a silent relay count as reached for good if the observer forgets it between syncs, which was
[K18](k18-lost-update-counts-as-reached.md).
