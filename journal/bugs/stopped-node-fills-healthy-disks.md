# A stopped node made the other two fill their disks

- **Found by:** an independent fault test of the changes for speed.
- **Showed as:** With one node stopped, disks of 1.25 GiB, and 8 MiB of mail per second that was deleted at once, the relay deferred mail after 128 s, failed `/health` and changed its leader. At `013c8072`, 900 MiB stayed free.
- **Cause:** `6c46242d` kept the log for an unreachable node until only the reserve was free, which is also where the relay defers mail.
- **Fix:** A node keeps that log only while 1 GiB is free.
- **Test:** `TestLogIsNotKeptForAnUnreachablePeerWhileSpaceIsLow`.
- **Cost:** On such a disk, a node that has missed over 256 MiB needs a copy of the store, as at `013c8072`.
