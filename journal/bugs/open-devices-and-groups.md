# Open bugs of devices, groups and timers

Independent testers (models) found these on real processes. Each has an expected-failure test.

## Argued, not tried

| Bug | Cause | Why no small rule fixes it |
|---|---|---|
| An addition by a blocked member is ignored | Only their removals and timer changes apply | Applying it lets a blocked contact add a second key, without any notice, and read on |
| [A restore ends invite links](k52-invite-link-lifetime.md) | A link is valid for one device ID | A lost device may have withdrawn the link offline. The restored one sees the same backup and record either way. |
| [Mutual removals, and a change that was passed on](k53-removed-member-changes-group.md) | A removed member's mail is ignored from the removal's arrival | A concurrent change equals, byte for byte, one that the removed member backdates. Accepting it breaks C20, and reverting it expelled valid members. |
| [A restore restarts timers on stock relays](k51-expired-text-returns.md) | They report no acknowledgements | Fetched and unfetched mail look alike, and expiring the latter loses it. Devices would have to flag all mail that they fetch. |
| [The first reply after an upgrade from 7266670 turns off a timer](k50-timer-missed.md) | That release stored no timer | The value survives only in a notice's text, in the contact's language, and Delta Chat reads a missing header as off |

## A lead that stays

`ApplyObservations` counts a domain that the observing relay has not probed yet as down. A test of that function (`TestKnownIssueUnprobedDomainCountsAsDead`) confirmed that two such answers 10 minutes apart
make it dead, which can repeat updates; it was not shown on real processes. The relay must have forgotten the domain between the two, and its probe must outlast the
device's second request. Ignoring such answers would let a silent relay count as reached for good if the observer forgets it between syncs, which was
[K18](k18-lost-update-counts-as-reached.md).
