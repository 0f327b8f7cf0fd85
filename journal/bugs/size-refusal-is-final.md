# A refusal for the size was final

- **Found by:** an independent fault test of the delivery path.
- **Showed as:** A file was not sent after the operator had raised the limit, on either relay.
- **Cause:** The ledger ended all resends to spare uploads.
- **Fix:** Resend once the announced limit fits, and otherwise twice in 28 days.
- **Test:** `TestFileIsSentAgainOnlyOnceTheSizeLimitHasRisen`, `TestUploadsAfterARefusalForTheSize`.
- **Cost:** One `GET /info` per query about such a file, or one encryption a day.
