# The catch-up of a Delta Chat device

**Problem.** The app starts to read a mailbox at the `UIDNEXT` of its first `SELECT`, so the relay [answers a new device's search with all mail](move-link.md#a-second-device-that-was-offline).
It recognized that device by the command after `SELECT`, and remembered it for a day, in memory. A connection that broke after `SELECT`, a restart, or a day offline each lost the device its mail.

| Option | Result |
|---|---|
| Store the day | Not built. It covers the restart alone. |
| Also start the day when a session ends after `SELECT` | Not built. A connection that breaks silently ends 35 minutes after the device has reconnected, and a killed relay ends none. |
| Answer the first search of every session with all mail | Not built. Each connection would download every header. |
| Store the `UIDNEXT` before the response, and remove it at the session's first `IDLE` | Chosen |

We had assumed that nothing identifies a device's later sessions. Its cursor does. In core 2.62 (`fetch_new_msg_batch`), downloads ascend, and the cursor only rises to one above the last that succeeded.
So it passes the stored `UIDNEXT` only after all earlier messages of a widened response. A search from that UID or below is widened, and needs no period: the cost ends with the device's next new message.

A background fetch without new mail also ends after `SELECT`. Storing its `UIDNEXT` would make a phone download all headers for each push. The app's main loop asks for the quota before it opens a mailbox, and a background
fetch does not, so only such a session stores its UID in advance. Any other stores it when its search shows that it is new. A device is still missed if its first `SELECT` is in a background fetch, or within a minute of
an earlier broken connection, and the connection then breaks before the next command.

**After a switch between two copies of the relay,** the cursor lies inside a range of UIDs that the present copy has skipped. A session's first search is widened if it starts over 32,768 UIDs after the preceding message,
and below the first UID that this copy has shown after that gap.
Widening after every restore would repeat the mail that the app has deleted since the backup. Giving unfetched mail new UIDs would not help a second device.

**Cost.** Two small commits for each connection of a Delta Chat main loop to a mailbox that has mail. An app with one device deletes its mail, and so mostly has none.
