# Retries kept a silent connection open

**Symptom.** In a rehearsal of the surge, one node of a three-node relay was frozen with `SIGSTOP`. One online user of that relay then sent nothing for 24 minutes, until the run ended. The two other nodes served all the time.

**Cause.** The device's IMAP connection ended at the frozen node, and carried its API requests and submissions too. The watchdog closes a connection after 30 s without progress, and took every write for progress. The device had a query to ask, gave up on it after 15 s, and wrote it again. The kernel accepted those bytes, so the 30 s never passed. A submission has no timeout of its own, and held the submit lock meanwhile. Devices without a pending query reconnected.

| Option | Result |
|---|---|
| A timeout for each submission | It would fail large mail on slow links, and leave the connection open. |
| Writes only add their transfer time at 32 KiB/s | An upload on a slower link would fail although it advances. |
| A write is progress once 16 KiB have accumulated | The queries of a user with thousands of contacts exceed that. |
| **A request behind an unanswered one is no progress until the server sends something** | Chosen. The earlier reply does not depend on the later bytes. |

`TestRetriesDoNotKeepASilentSessionOpen` fails without the change.
