# A device acknowledged mail that it had never fetched

- **Found by:** an independent test of restores.
- **Showed as:** After a return to the original disk, or to a newer backup, the relay deleted an unfetched message, and its sender saw it as delivered.
- **Cause:** The cursor from the restored relay was above the original's mail, and the device kept it.
- **Fix:** In another incarnation, the device reads from the start unless the relay has its cursor.
- **Test:** `TestMailOfANewerBackupIsFetchedAfterAnOlderOneHasServed`.
- **Cost:** After a restore, a device downloads the mail in the backup again. Clients of earlier releases keep the bug.
