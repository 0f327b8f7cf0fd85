# A slow former relay blocked every message

**Found by** an independent test of the fix for incomplete fetches. With 3 MB waiting at 20 kB/s on a relay that the user had left, `send` and `chat` had not even saved a text after 20 s.

**Cause.** That fix waited for the download from every mailbox, although a draining one never counts as unread.

**Fix.** A download from a draining mailbox ends 2 s after those from the current ones, or 10 s before a change of the account. `chat` saves a line without waiting for it. The same test now takes 2.3 s.

**Test.** `TestStalledDownloadFromAFormerRelayBlocksNoMessage`.

**Cost.** As before that fix, a change of members that waits only on a slow former relay can be read after a message has gone.
