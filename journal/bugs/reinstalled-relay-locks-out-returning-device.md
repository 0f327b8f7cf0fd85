# A returning device refused to log in at its reinstalled relay

**Found by** an independent test of the fixes of drains, against 013c8072.

**Symptom.** A device with a sibling returned after 31 days while its current relay was down. The relay came back with new keys, and no later sync logged in.

**Cause.** Only the first process knew that a record relay had answered, so each later one demanded the pinned identity.

**Fix.** The profile stores the time of that answer.

**Test.** `TestReturningDeviceLogsInAtItsReinstalledRelayInALaterProcess`.

**Cost.** One small state in the profile.
