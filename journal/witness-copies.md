# Copies of accounts and drains on the witnesses

The recovery has since [changed](recovery-from-witnesses.md): copies go to every witness, and a loss is permanent.

**Problem.** Two limits said that only a device has what a restored relay lacks: the state of a drain, and the password of a name that an app has chosen.
That was true of the design and no necessity, since a relay already writes a record to three [witnesses](fencing.md#witnesses). Delta Chat users were hit hardest.
They choose their names, and their app never repeats a forward.

| Option | Outcome |
|---|---|
| A restored drain retires nothing until a device has confirmed it | Not built. It spares an address whose drain had been stopped, but one whose user has left for good then accepts mail for ever. |
| The new relay keeps the order, and repeats it when the old relay's lineage changes | Not built. It covers neither a stop, nor a forward, nor a password. |
| A log of changes, in numbered records | Not built. Fewer records, but it needs an order of writes and a rule for its length. |
| One record per account and per address | Chosen. A drain has a version already, so an outdated copy changes nothing. |

**Nothing waits for a write.** Otherwise a sign-up or a move would depend on other operators. The disk that is lost takes the pending copies along, which are
those of the last round trip. An outdated copy can then start a drain that had been stopped; a device repairs that as before.

**The version was not enough.** An operator's commands have none, so a restore undid changed targets, a stop and a ban. A state now also has
a revision, the time of its last change, and a copy replaces the whole state if its version, or else its revision, is greater.

**A drain's copy includes the account.** Keys are secret and cannot be listed, so the recovery reads only the accounts of the backup. A user who signed
up and left after the backup never logs in, and their mail was deferred until it expired. A deferral or a new account now starts a lookup, of at most 256 addresses a second.

**Restrictions have a copy of their own.** A restore undid every later ban and deletion. The deletion is recovered as a ban, because an operator may restore in order to
undo it, and a second deletion would then destroy the only copy of the mail. A lookup that follows a login is repeated until the witnesses answer, since nothing else reports that account again.

**One witness per value,** chosen by its key, and the next after a failure. Three would triple the cost during a shutdown, for the case that two relays lose their disks together.

**Cost,** by calculation: one record write for each start, change and end of a drain, beside the 6 record operations of a holder alone. A shutdown with 350,000 movers stores about
90 MB on each of three witnesses, whose quota is 2 GiB. A restore reads six records per account. For 30 days after it, a sign-up with a chosen name waits for the witnesses, up to 5 s.

**Tests.** `relaytest` turns the copies off, because its tests of restores check what a device repairs, and would race with the recovery.
The tests in `relay/witness_copies_test.go` turn them on. The simulator and all tests of real processes have them.
