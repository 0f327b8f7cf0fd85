# Responses of other relays were trusted

**Found by** an independent test of guards, with a scripted relay. Requests had limits, but responses were read and decoded whole, up to 16 MiB.

| Response | Effect | Fix | Peak memory after the fix |
|---|---|---|---|
| An error text of 3 MiB in one lookup | All lookups of a user failed, and so did the write of a locator | Each result is validated where it is decoded. An invalid one fails only its operation. | |
| `/info` with 5 million empty strings | 2,329 MiB for 12 enrollments | 64 KiB for every response that a stranger's relay can be asked for. That covers the directory's checks and `vostok relays`. | 46 MiB |
| A move ticket of 4 MB | 2,009 MiB, and 1.1 GiB of disk | 2 KiB for move links, enrollments and notices | |
| 25,600 records of 60 KiB | 1,002 MiB of 512 | A round of lookups has a meter of its own, and keeps at most 8 MiB of large records | 287 MiB |
| A query for a draining mailbox with 2 million slices | 1,374 MiB for 32 queries | The scan tests the asked IDs, and builds no table of the mailbox | 385 MiB |

A meter without memory used to fail the whole exchange, and a response over 4 MiB the whole request between relays. Lookups of many accounts share such a request, so one account's large records could fail the others'. Both now fail only the large records. Records of up to 2 KiB are never refused.

**Rejected.** A limit on the response to a batch of lookups, at the link: an honest record relay returns whatever a stranger has stored, so that would also let one record fail a batch.

**Not covered.** A holder's reads of release records have no meter. Failing them for lack of memory would force releases, and so repeat updates. One account causes at most a few such reads at a time.

**Tests.** `TestInvalidResultFailsOnlyItsOperation`, `TestRoundOfLookupsKeepsABoundedNumberOfLargeRecords`, `TestLargeResultsNeedMemoryFromTheBudget`, `TestResponseOfAnyRelayHasASmallLimit`, `TestLargeResponseToASmallKindFailsOnlyItsRequest`, `TestQueryNeedsNoMemoryForTheSlicesThatItDoesNotAskAbout`.
