# An invite link survived its reset, or died in a restore or a move

**Found by:** An independent tester (a model), on real processes.

**Symptom:** `invite --reset` on a linked device withdrew nothing. A link stopped working after a restore, and
after a move off a stock relay.

**Cause:** A link was valid for one device ID and one locator key, and only that device knew of it.

**Fix:** The account state has a revision per group, which a reset or a removal raises. A link is valid for one
revision and one locator epoch. A restore hands the replaced device's links to the new one.

**Rejected:** A mail to the siblings would be deleted once they have it, and a restored backup would then revive
a link that was reset.

**Remaining:** An account that has only stock relays has no account record, so there a restore does revive a
link that was reset after the backup. A device on an earlier release keeps its links.

**Tests:** `TestInviteLinkLastsUntilAnyDeviceWithdrawsIt`.

**Cost:** The optional field `invite_revisions`. `invite` reads the account record, and a withdrawal writes it.

**Found in the review of this fix,** by another tester (a model), and replacing the above where they differ: A
restore revived links that were withdrawn by a removal not yet synced, by the earlier release, or in a record
that a sibling of that release had rewritten. A removal now writes the record. A restore hands over no link of
the earlier schema, and none if the account has another device or no record relay
(`TestRestoreKeepsNoLinkThatMayBeWithdrawn`). For those accounts the fix is undone: a link ends with the
restore, which is safer than reviving one.

A sibling that learned of a removal raised the revision, and so voided a link that was made since. With siblings, each
device now deletes only its own link (`TestSiblingKeepsALinkThatWasMadeAfterARemoval`). A backup from before the first
sibling then revives such a link until a sibling's history brings the removal.

**Found in the review of the repairs,** by another tester (a model), and replacing the above where they differ:
With a backup from before the first sibling, a removed member joined again. The transfer is undone: a restore ends all links, as in
dcdf494, and a removal only deletes each device's own link (`TestRestoreKeepsNoLinkThatMayBeWithdrawn`). That part of
the bug is open (`TestKnownIssueRestoreEndsInviteLinks`). A fix needs the account record to name each withdrawn link.
