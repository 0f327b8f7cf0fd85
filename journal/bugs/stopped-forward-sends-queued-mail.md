# `relay forward --stop` did not stop the queued forwards

**Found by** an independent fault test of drains. An operator forwarded to a wrong address whose relay was down, and corrected it. The stranger got all stored mail once that relay returned.

**Cause.** Removing a target left the queue alone. Only a ban refused queued mail.

**Fix.** The operator's command stores the queue's last sequence for the account and the removed target's domain, and the queue refuses the forwards up to it. A target that stays on the same relay gets its mail again by a retry. A user's own change cancels nothing, since both targets are theirs.

**Test.** `TestCorrectedForwardSendsNoQueuedMailToTheFormerTarget`.

**Cost.** One permanent row per such correction.
