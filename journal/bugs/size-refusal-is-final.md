# A refusal for the size was final

- **Found by:** an independent fault test of the delivery path.
- **Showed as:** A file was not sent after the operator had raised the limit, on either relay.
- **Cause:** The ledger ended all resends to spare uploads.
- **Fix:** Resend once the announced limit fits, and otherwise twice in 28 days.
- **Test:** `TestFileIsSentAgainOnlyOnceTheSizeLimitHasRisen`, `TestUploadsAfterARefusalForTheSize`, `TestSizeLimitThatRisesBeforeTheQueryAfterARepeatCausesAnUpload`.
- **Second cause:** A later test raised the limit between a repeat and the next query, and the new limit was stored as the one that had refused the file. It is now stored when the repeat is planned.
- **Cost:** One `GET /info` per query about such a file, or one encryption a day.
