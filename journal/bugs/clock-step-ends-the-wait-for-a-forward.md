# A step of the device's clock repeated an update

**Found by** repeated runs of `scenarios/faults` under CPU contention, once in about 60.

**Symptom.** A contact's former relay had the update and was down before it had forwarded it. The mover's clock was set right after being a year ahead,
and the device at once sent the update to the new address too.

**Cause.** A wait whose start lay in the future counted as over. A step forward ended it as well.

**Fix.** If the time since its last check seems to exceed a day in either direction, a device measures its clock before it decides anything. A start
that still lies in the future restarts the wait.

**Tests.** `clock-jumps-during-the-wait-for-a-forward.txt` and `clock-is-set-back-during-the-wait-for-a-forward.txt`.

**Cost.** One `GET /info` when a user who has moved checks their updates after more than a day. A step forward by less than a day still shortens the wait.
