# On a full disk, a relay ignored SIGTERM and offline commands hung

**Found by** an independent fault test on a small tmpfs. With 0 bytes free, neither one node nor a follower exited within 60 s.
`relay backup` and `relay minimize` of a stopped relay printed nothing, and ignored SIGINT.

**Cause.** The store's file system repeats a write until there is space, and nothing could end that.

**Fix.** Only a running relay waits. From `Server.Close` on, after a cancelled start, and in every offline command, a write without
space fails the store, as an I/O error does. That is as safe as a crash. Pebble terminates the process after a failed write to its
manifest, so that one write goes on waiting, and opening, copying and closing abandon it after 2 s.

**Test.** `TestFailsWhenFullEndsEveryCallAndLosesNoWrite`, `TestCloseDoesNotWaitForDiskSpace`.

**Cost.** Such an exit has status 1, and the next start replays the log. A backup still needs a little space beside the store.
