# A group member's altered copy suppressed the original

**Found by** an independent test of guards, with Delta Chat. A member prepended the Message-ID of an earlier mail to her copy, which keeps the signature valid, and delivered it first. Delta Chat skipped it, and the relay dropped the original as a repeat. A copied drain order stopped a forward in the same way.

**Cause.** The deduplication key ignored all fields but the author and the last Message-ID.

**Fix.** The key ends with the number of extra fields: those that are neither trace fields nor the first of an ordinary one. A mail repeats only stored mails with as many or fewer. So the original is stored after an altered copy, and an altered copy is still dropped after the original. Ordinary mail keeps its key, and records of earlier releases still match.

**Rejected.** A key over the whole header lets anybody store a mail any number of times. A list of dangerous fields would always be incomplete. Removing unsigned fields means rewriting stored bodies, and stock relays leave needed fields unsigned.

**Not covered.** If the author's relay leaves an extra field unsigned, a member can swap it for another. Vostok relays sign all fields.

**Test.** `TestCopyWithAddedFieldsDoesNotSuppressItsOriginal`.

**Cost.** One more read of a row per extra field. A member who comes first can store up to 16 altered copies.
