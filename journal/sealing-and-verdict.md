# Sealing a minimized relay, and the verdict on stopping

## Sealing

**Problem.** After `relay minimize`, the original could run again, mainly to send its queue. A user who had moved on the minimal relay never returned to it, so it
confirmed mail that nobody fetched. A marker file made it defer chat, which left four open losses: updates, a drain without targets, a withdrawn shutdown, and a restored backup.

| Option | Result |
|---|---|
| Defer more kinds of mail | One more case for each way in which mail enters |
| Retire every account of the original | It still serves, but the operator's forward, a sign-up after a withdrawal and a device's newer list each reopen an address, and need a guard. It also rewrites every account row, and is not atomic. |
| The original does not start | Chosen. One check, before the store opens. |

The seal stays a file, and not a row, because minimizing must not convert the store of an earlier release, and because an operator can undo a trial. Backups now include it.
Since the original never sends again, the command refuses while mail is queued. Queued forwards of chat are exempt: the minimal relay has their messages, and a dead target would otherwise block the command.
That does not hold for a subscriber or a user of a move link, who has removed the old address by then.

**Limit.** A backup from before the command has no seal.

## The verdict

A tester (a model) found it wrong in both directions: safe 11 weeks before the announced date, since every remaining user had been away for a week, and never safe after one message to an abandoned account.

The date is a promise to the users who have not moved, so they block the verdict until then. If all have moved and their drains have ended, it promises nothing more, and the verdict can be safe earlier.
Unfetched mail cannot stop counting at the date itself, because a user who connected 8 days earlier would lose confirmed chat without a warning. It stops a week later, which reuses the threshold of dormancy, and stays in the note.

## Ending in a minimal relay

**Problem.** The verdict told the operator to switch off. With the real core, a Delta Chat contact who was offline until then never reached a mover from the same relay, since the update was in the lost mailbox.
With a minimal relay they reconnected, but that took a second directory, a changed service unit, and an operator who had read that far.

| Option | Result |
|---|---|
| Advise it in the verdict | Kept, but a forgotten full relay deletes idle accounts, and with them the updates |
| Minimize at the date | It cuts running drains, and users whom the operator still serves on purpose |
| Run it from a subdirectory | Renewed certificates and edits of `relay.toml` would go to the wrong place |
| Swap the store and the configuration, once the date has passed and the verdict is safe | Chosen. By the verdict's definition nothing is lost, and the original stays in `original/`. |

The swap is three renames under the seal. The staged configuration file is written last and moved last, so its presence tells a restart whether to complete the swap or to discard it.

Our first version trusted the wall clock. With that clock 400 days ahead for some hours, a relay with only dormant users became minimal 185 days before its date, which cannot be undone.
Waiting a day longer would only need a longer error. So the date is also stored on the expiry clock, and the step uses whichever clock is behind. An outage then postpones it, which loses nothing.

**Limits.** Three nodes would have to agree to dissolve, so their operator shrinks them to one. We first advised minimizing the last backup, which lacks all later mail. One user who stays active also postpones the end.
