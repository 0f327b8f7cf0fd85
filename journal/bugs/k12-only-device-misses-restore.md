# An only device never noticed a restore

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After `restore` elsewhere, the removed original kept sending. With `--keep-original`, an original
under `run` never shared a message with the new device.

**Cause:** A device that knew of no sibling neither read the account record before sending nor watched it, but
a restore adds a sibling without its knowledge.

**Fix:** Every device reads the record before it sends, and `run` reads it with each connection. A restored
device also mails the account state to the current addresses, and retries until a relay has taken it; that
reaches a running original at once. Watching the record on every only device was rejected, since it costs most
online users up to two more open connections for a rare event.

**Tests:** `TestOnlyDeviceSendsNothingAfterARestoreHasRemovedIt`,
`TestRunningOnlyDeviceSharesItsMessagesWithARestoredOne`.

**Cost:** One record request per `send` and per connection of `run`, over the open IMAP connection. One mail
per restore, in a format that earlier releases read.
