# A login cannot create an account that an import has deleted

**Found by** an independent tester (a model), by reading.

**Cause.** A stock relay deletes idle accounts, and their next login creates them again. A repeated import applied that as Vostok's deletion, which reserves the address forever.

**Fix.** The import removes the account, its mailbox and its cursor, which gives the result of a single import. That also removes the cursor's mark for such accounts.

**Test.** `TestLoginCreatesAnAccountThatAnImportHasDeleted`.

**Cost.** As on the stock relay, anyone can take the address while sign-up is open.
