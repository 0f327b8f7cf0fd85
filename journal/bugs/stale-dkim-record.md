# A stale DKIM record got a domain's mail refused

- **Found by:** a comparison with filtermail.
- **Showed as:** 554 for valid mail.
- **Cause:** Only the first record of a selector was tried.
- **Fix:** Try three. A relay selects its Ed25519 key only if that is the selector's single record, since earlier releases try one.
- **Test:** `TestStaleKeyRecordsDoNotHideTheCurrentOne`.
- **Cost:** Up to two more verifications.
