# A backup lacked a key named `../keys/dkim.key`

**Found by** an independent fault test of restores.

**How it showed.** The backup and the restore succeeded, and the relay could not start on another machine.

**Cause.** Only files within the directory were copied, although the documented exception is an absolute path. `relay minimize NEW_DIR` used the same function.

**Fix.** Such a file is copied into `outside-keys`, and the relay uses the copy while the file is missing. Rewriting `relay.toml` instead would have ended the renewal of a
certificate on a machine that still has it.

**Test.** `TestBackupFindsAKeyOutsideTheDirectory`.

**Cost.** None.
