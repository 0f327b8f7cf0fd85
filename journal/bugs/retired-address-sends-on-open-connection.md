# A retired address sent mail over an open connection

**Found by** an independent test of the submission port. The connection had logged in before the drain ended.

**Cause.** A submission was checked like a download, which a retired account may do.

**Fix.** `CheckSubmission` requires an active account. **Test.** `TestRetiredAddressSendsNothingOverAnOpenConnection`.

**Cost.** After 65,536 retirements or restrictions in one run, each command of a connection reads its account's row.
