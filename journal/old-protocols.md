# Deleting the announcement protocol

**Problem.** Only clients of `7266670` wrote to `/announcements`, but the relay kept its service of about 1,400 lines.
Fourteen test files still used it, among them all updates of the cluster, backlog and black-box tests. So those never tested the holder.

**Held announcements in a stored relay.**

| Option | Result |
|---|---|
| Refuse to start while one is held | The operator would have to run the old release for another 20 minutes, and a backup could not be restored. |
| Convert each into an upload | Keeps the hold. But the relay would have to invent the release keys, and the upgraded client's upload of the same version would fail with "stored with other keys". |
| Queue its chunks at the first start (chosen) | About 100 lines. The hold ends up to 20 minutes early. |

**Announcements in a profile.** Following one to its end needed the old endpoint. Now a complete one becomes a summary, and any
other is uploaded again. A contact can get one repeat, and no update depends on the old relay's state.

**The error for an old client** is the answer for every unknown path, so it needs no code for one release.

**What the ported tests showed.**

- A holder retried a deferred recipient every 6 hours after the first day, unless a device repeated the upload. The queue, which
  had sent the announcements, retried sooner. The black-box phase for lost accounts timed out; [the holder now polls](bugs/deferred-update-waits-six-hours.md).
- Recipients on a relay that is down stay in the holder and not in the queue, so the backlog benchmark counts unfinished uploads.
- An upload cannot be amended or cancelled. The black-box load now extends, supersedes, skips or repeats it.
  At first a superseded version could arrive or not, which was weaker than the old check. A skip that races with the release is now conditional on `IfStored`,
  so its reply decides, and a superseded version becomes due only after its successor is stored.
