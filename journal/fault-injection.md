# Injecting faults into real processes

## Problem

The promises must hold through lost writes, partitions, wrong clocks and dead relays. Relays and clients are real processes, the simulator has to work without root, and a fault that silently does nothing would make every run pass.

## Loss of unsynced writes

SIGKILL keeps the page cache, so it cannot show a missing `fsync`.

| Option | Outcome |
|---|---|
| A FUSE file system or a device-mapper target | Needs privileges, and leaves mounts behind when a run is killed. Not built. |
| Pebble's in-memory file system with `CrashClone` | The data would end with the process, and it does nothing for SQLite. Not built. |
| An undo log below Pebble's `vfs.FS` and SQLite's VFS | Chosen. Each write first logs how to revert it, and a sync voids the file's entries. After the kill, the simulator reverts the rest. |

A kill at a random instant seldom finds unsynced data, because both stores sync at once. So the fault first blocks all syncs, waits until the process is stuck in one, and gives it 150 ms to send a reply that it should not send.

The first version kept one undo file per data file, created at the first write and removed at the sync, and read its conditions every 10 ms. In a CPU profile of the relays, each of the two took 9%. It now appends to one log and polls every 40 ms.

## Partitions

A proxy in front of each relay already counted federation bytes, but it cannot tell who connects. Looking up the owner of the source socket in `/proc` would be slow on a busy machine, and a listener for each pair would need 180,000 sockets for 300 relays. Only a process that a link fault can hit gets a network file with listeners of its own. Bytes are held back, not dropped, so a request can arrive minutes after its sender gave up.

## Scaled time

The scenario needs about 75 simulated minutes, so it runs 120 times faster. Socket timeouts do not scale: one of 30 s takes an hour of the scenario. A stalled link therefore breaks after one simulated minute.

One wait remained. A lookup through a silent record relay could take 5 real seconds, which is the likely reason that one redirect arrived 110 s after its deadline. Extending the checker's deadline for such contacts was written and then dropped: the product now shortens that wait when time is scaled, and the deadline is still 30 minutes.

## Wrong guesses about the checker

- The first run reported 121 violations of reach. The examples were arrival times from a relay whose clock was 3 hours ahead: the checker had trusted `INTERNALDATE`. It now subtracts the known error.
- A redirect was taken to repeat a version. After a record relay is replaced it carries a newer version of the same list, so the checker compares lists.
- Second sets were excused only by faults on the first outbox relay. A device reads the account record through its newest relay, so a fault there also keeps a change from the first release.
- A cancelled announcement was taken as never sent. An old disk on its relay brought it back, which now counts as a second set from lost data.
- An old disk can also undo a release. The relay then holds the announcement again and accepts an amendment, so contacts get two lists from one upload. That counts as lost data only if a device saw it held after the restore.
- A set that merged a concurrent change was judged by its final version. When the next burst amended it, its cause was not recognized. It is now judged by its first upload.
- A burst was counted from both the request and the save of each change, so one slow change made two bursts and would have hidden a second set.
- A forwarded update that falls back to SMTP names the reserved sender of two relays. The second was reported as a leaked recipient.
- A user who leaves a dead relay during a fault can go offline before the locator is written. Nobody can find that user, which is now a counted excuse.

## Defects that the scenario found

Most came from wrong clocks, above all from a clock that is set while a process runs.

| Symptom | Cause | Fix |
|---|---|---|
| Every announcement on one relay was held for 50 hours. | The grace period after a start ended at a fixed time, and the clock was then set back. | A clock behind the start ends the grace. |
| Chat to a dead relay was never sent again. | A device clock that was a year ahead for 10 minutes pruned the rows of undelivered messages. | Pruning no longer trusts the device's clock alone. |
| A drain was never set up, and mail stayed at the old address. | One failed request under such a clock counted as a 30-day outage. | Giving up no longer depends on the clock alone. |
| An online device fetched nothing for the rest of the run. | It began a retry delay while its clock was a year ahead. | Waits end when the clock is set back. |
| A version a year ahead, a hold of one minute, and contacts left out. | The clock was set between its measurement and the next decision. | Steps are detected against the monotonic clock, and ages count from the change. |
| A change needed 8 simulated minutes to reach its relay, and missed the release. | A record relay that failed just before the timeout was never marked silent, and in scaled time the mark expired at once. | A slow failure counts as silence, and the mark scales with the timeout. |
| Two devices of one user changed the list 17 minutes apart, and the second never saw the first change. | Probably a relay that was paused itself had marked healthy record relays silent, and sent them nothing until the first device was offline. | Operations always go to a silent relay. The exchange waits 0.5 s for it instead of 5 s, and the request continues. |
| Two devices sent the same list from the same relay. | After one timeout, a pass never used that relay for the account record again, so its upload stayed unknown to the sibling. | A relay that answers is used again. |
| A device that was online for 5 to 7 simulated minutes did not ask its outbox relay before the release. | The account record comes first, and a hanging relay of the user delayed it by a whole timeout, which is 6 minutes in scaled time. | After 2 seconds the next relay is asked too. Compare-and-swap makes the duplicate harmless. |
| A device learned of its sibling's announcement, and still missed the release. | Each merge named further copies of the account record, and all rounds preceded the first status request. | The status is requested after the first round. |
| After a full disk, a relay stayed up and refused every write. | The first failed commit was permanent. | Writes wait for space. |
