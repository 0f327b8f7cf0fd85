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

**Limit.** A backup from before the command has no seal.

## The verdict

A tester (a model) found it wrong in both directions: safe 11 weeks before the announced date, since every remaining user had been away for a week, and never safe after one message to an abandoned account.

The date is a promise to the users who have not moved, so they block the verdict until then. If all have moved and their drains have ended, it promises nothing more, and the verdict can be safe earlier.
Unfetched mail cannot stop counting at the date itself, because a user who connected 8 days earlier would lose confirmed chat without a warning. It stops a week later, which reuses the threshold of dormancy, and stays in the note.
