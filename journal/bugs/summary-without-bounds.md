# A heavy user's summary overflowed the account record, or named nobody

**Found by** an independent fault test of relay changes, on real processes.

**Symptom.** With 24,995 unreached addresses and 200 blocks, `sync` and `move` failed with "record has 140757 bytes". With over 8,000
reached addresses, a returning device counted a contact on a stock relay as reached, although only it knew that contact.

**Cause.** The summary had every undelivered address, and either all delivered ones or none. Without them, a device that lacked other
evidence assumed that all of its contacts had the update.

**Fix.** A summary has at most 8,000 tags, first one for each contact. One delivered address suffices, because the device then queries
that contact's relays. Only the summary of an earlier release without tags leads to an assumption. A stored summary above the bound is
dropped. If the state still exceeds a record, the record omits the progress of the announcement, so a change can always be saved.

**Rejected.** A Bloom filter: each false positive would be a lost update.

**Tests.** `TestSummaryIsBoundedAndTellsReachedContactsFromOthers`, `TestChangesFitTheRecordWhateverTheSizeOfTheSummary`,
`TestOnlyAnOversizedSummaryIsDroppedFromAStoredState`.

**Cost.** A heavy user's account record has up to 40 kB of tags where it had none.
