# A full disk committed part of a transaction

**Found by:** An independent tester (a model), on real processes.

**Symptom:** With 1 MiB free, `contact delete` failed but erased the text. Repeated with free space, it left an empty message and its file. dcdf494 passes this case.

**Cause:** After `SQLITE_FULL`, SQLite rolls back by itself, and commits each later statement alone. Code that joins the errors of several
writes runs such statements. Here one marked the row as erased.

**Fix:** After its first failure of the database, a transaction refuses every statement but the rollback. That covers all callers.

**Test:** `TestStatementAfterAFullDiskIsNotCommitted`.

**Cost:** None.
