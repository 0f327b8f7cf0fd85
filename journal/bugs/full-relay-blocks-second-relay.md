# A relay with a full disk held up mail that a second relay could take

**Found by** a fixer (a model) in virtual time, from a tester's lead. The message of a user with two addresses waited for all three hours
in which the first relay's disk was full.

**Cause.** A deferral counted as an answer, so no other relay was tried.

**Fix.** If a relay defers a whole batch with the status 4.3.0, the device submits it to its other relays. Rate limits and quotas have other
statuses, and are still waited out. The relay is not recorded as failing, since it still has what it accepted before.

**Test.** The schedule `full-relay-is-bypassed`. **Cost.** Each such batch is uploaded twice.
