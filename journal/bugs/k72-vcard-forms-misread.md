# Ordinary vCards were misread or refused

**Found by:** An independent tester (a model), on real processes.

**Symptom:** `KEY;PREF` was ignored, a name folded in version 2.1 lost its space, `\N` stayed literal, a
nested `AGENT` card or a `REV` in mixed ISO 8601 dropped the card, and of two `EMAIL` lines the key's own was
ignored.

**Cause:** The reader knew only the folding and nesting of versions 3 and 4, matched `REV` against whole
layouts, and ranked only some properties.

**Fix:** Keys and addresses are ranked by preference, and the address in the User ID wins. `REV` is reduced to
the basic form before parsing, which covers every mixture. Version 2.1 keeps the space of a fold in names
only, because programs also fold its addresses and keys as in version 3.

**Test:** `TestFormsOfAddressBooksEqualTheCleanCard`.

**Cost:** None.
