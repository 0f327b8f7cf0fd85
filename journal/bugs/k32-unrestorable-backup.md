# A backup cannot be restored, or converts the store

**Found by** an independent tester (a model). After an invalid edit of `relay.toml`, `relay backup` replaced a good backup by one that `restore` refused. With an unusable TLS key, the restored relay did not start. A backup of a stopped relay of the previous release converted its store, so that release opened neither the directory nor the backup.

**Cause.** The settings were archived unchecked, although a running relay may have started with other contents. Offline commands opened the store as a relay does, with its migrations.

**Fix.** The backup copies the settings beside its checkpoint, loads the configuration, the DKIM key and the certificate from that copy as a start would, and archives those bytes. It now includes the last working certificate and the TURN secret; `minimize` uses the same list. Archiving the running configuration instead would silently drop a valid edit.

`backup` opens a stopped store without converting it. `minimize` needs current rows, so it converts a checkpoint.

**Tests.** `TestBackupSucceedsOnlyIfTheRestoredRelayStarts`, `TestCommandsThatOnlyReadConvertNoStore`.

**Cost.** Backups fail until an invalid edit is corrected.
