# A restored relay served banned accounts, some for good

**Found by** an independent fault test of restores.

**How it showed.** When 900 lost accounts logged in at once, 61 of 90 bans stayed lifted. With 20,000 accounts, a banned one sent 59 messages before the scan reached it.

**Cause.** The restriction was read after the login, by a task whose queue held 256 addresses in memory.

**Fix.** The login reads the copies, and the transaction that creates the account applies them. An existing account does so until the scan has ended. If a
witness is silent, that transaction stores a request to scan it again.

**Test.** `TestLoginAppliesTheCopiesBeforeItSucceeds`, `TestLookupsPrecedeTheScanAndOutlastIt`, `TestAccountThatIsCreatedWithoutAWitnessGetsItsCopiesLater`.

**Cost.** One round trip in the first login of each account during the scan.
