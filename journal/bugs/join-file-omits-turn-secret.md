# A node that had joined could issue no TURN credentials

**Found by** an independent tester (a model), by reading.

**Cause.** The join file had the option `apps.turn_secret_file`, but not the file.

**Fix.** It has the secret in an optional field.

**Test.** `TestJoinedNodeHasTheTURNSecret`.
