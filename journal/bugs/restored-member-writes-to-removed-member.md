# A restored member wrote to a removed member, and not to a new one

**Found by** a model of groups, and then an independent test on real processes.

**Cause.** The mail with the changes was fetched and deleted before the restore. The restored profile rightly ignores the view of a sender whom it does not list.

**Fix.** Each device keeps the last 100 additions and removals in the account record, and a restored profile adopts them after its fetch. They are ordered by when the device stored them, because a group can revert a change.

**Rejected.** Trusting an unknown sender after a restore lets any former member add a second key. Holding messages until a listed member writes can take for ever. Asking the members needs a new message that Delta Chat does not answer.

**Test.** `TestRestoredProfileKnowsTheChangesOfMembersSinceItsBackup`.

**Cost.** A write of the account record after a change of members, and up to 11 kB in it. Older changes, names, and groups that the backup lacks come with the next message of a listed member, as before.
