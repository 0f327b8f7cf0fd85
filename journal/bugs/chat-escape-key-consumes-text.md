# After Escape, `chat` dropped text or selected another chat

**Found by** an independent test in a terminal: "OAuth" after Escape was read as the Up key.

**Cause.** The reader waited for the rest of an escape sequence without a timeout.

**Fix.** Escape is a key of its own unless more input follows within 50 ms.

**Test.** `TestEscapeKeyConsumesNoLaterInput`.

**Cost.** A sequence that the network splits for longer appears as text.
