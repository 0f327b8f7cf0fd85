# An HTML part was dropped after any text part

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A long text that a Delta Chat user forwarded ended with `[...]`, and a message with only HTML
never appeared.

**Cause:** Any earlier text part, even an empty or unrelated one, counted as the HTML's alternative.

**Fix:** HTML is omitted only inside a `multipart/alternative` that has yielded text, and never for a chat
program, which adds HTML only for content that its text lacks. Keeping all HTML would attach a copy to nearly
every message from a mail program.

**Tests:** `TestHTMLIsKeptUnlessPlainTextRepeatsIt`, and `TestHTMLFromDeltaChatArrivesAsAFile` against Delta
Chat.

**Cost:** None.
