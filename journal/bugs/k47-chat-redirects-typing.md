# `chat` sent the rest of a line to another contact

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A block of the selected contact arrived during the typing, and the next contact got the end of the
line.

**Cause:** The first chat was selected whenever the selected one was not in the list.

**Fix:** Only the user changes the selection. Enter in a chat that has left the list shows an error and keeps
the draft. With no selection yet, the first chat is selected only while nothing is typed.

**Tests:** `TestChangedChatListDoesNotRedirectTyping`.

**Cost:** None.
