# The text of some deleted messages stayed in the profile's file

**Found by** a test of the [search index](../search-index.md) on the bytes of the files. All releases with deletions have it.

**How it showed.** Of 9,000 messages, 3,000 were enlarged, as a reaction or a submission does, and then all were deleted.
In two runs, `profile.db` still had 18 and 20 of the texts.

**Cause.** `secure_delete` overwrites the cells and pages that SQLite frees. When SQLite moves rows to a neighbouring page and rebuilds the first one,
their earlier bytes can stay in its unallocated space. The earlier tests had too few messages for that.

**Fix.** A transaction that deletes messages walks the table's pages for 1,024 IDs on either side, through `sqlite_dbpage`, and overwrites
their unallocated space. If the messages had files, it does the same for all pages of that table but the overflow pages. The upgrade covers both tables once.

**Rejected.** `VACUUM` and a pass over the whole file read every attachment at each expiry. A wrapper of the file system layer
could overwrite the space at each checkpoint, but needs unsafe pointers into the translated C code.

**Tests.** `TestDeletionErasesTheCopiesOfMovedRows`, which finds 9 texts without the fix, and `TestUpgradeErasesTheCopiesOfMovedRows`.
