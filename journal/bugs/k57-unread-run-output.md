# Unread output of `run` stalled `send` and `sync`

**Found by:** An independent tester (a model), on real processes.

**Symptom:** With a full pipe on `run`, `send` waited 10 seconds and left its message queued.

**Cause:** `run` printed inside the commit callback, so a blocked write held the submit lock.

**Fix:** `run` writes through a queue. Past 256 MiB it stops with an error; the messages stay in the inbox.

**Rejected:** Asynchronous events in the library would break their documented order with the changes.

**Tests:** `TestRunWorksWhileItsOutputIsUnread`.

**Cost:** Memory for the unread output. A kill loses the queued lines.
