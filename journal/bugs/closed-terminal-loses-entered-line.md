# `chat` lost a line that was entered during a download

**Found by** an independent test of the fix for incomplete fetches, which closed the terminal while a photo arrived at 100 kB/s.

**Cause.** Since that fix a line is saved only after the download, which may change the members of a group. SIGHUP ended the process before that.

**Fix.** SIGHUP ends `chat` like a quit, which saves every line. A message to one contact, whose recipient cannot change, is saved at once again. It is still submitted only after the download.

**Test.** `TestChatExitsInOrderOnSIGHUP`, `TestDeferredMessageToAContactIsSavedDuringADownload`.

**Cost.** A message to one contact has the timer from before the download. SIGKILL still loses a line that waits, such as one to a group; the chat has not shown it yet.
