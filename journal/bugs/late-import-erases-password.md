# A late import erased a password, and replaced the DKIM key

**Found by** an independent test of imports.

**How it showed.** The source lacked one `password` file, and the user could no longer log in.

**Cause.** Every import replaced the hash of each account that had not logged in yet, and installed the stock DKIM key, from which issued credentials and the witnesses' keys derive.

**Fix.** Once the relay has run, an import keeps a stored hash, and the key of a relay with accounts.

**Test.** `TestImportAfterARunChangesNoPasswordAndNoKey`.

**Cost.** None.
