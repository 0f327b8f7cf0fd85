# A device on a disk that is full or fails

**Problem.** A sweep that failed each write or fsync of six commands (300 fault points) found 26 commands that reported an error
and took effect. Separately, a device acknowledged mail that was only in its page cache, `history` and `backup` failed on a full
disk, and `run` read 340 MiB in 150 s for a file of 20 MiB that did not fit.

**Cause of the first two.** SQLite writes a commit to its log before the fsync. If that fails, the running processes ignore the
commit, but the next one to rebuild the log's index finds valid checksums and recovers it.

| Question | Chosen | Rejected |
|---|---|---|
| A commit whose fsync has failed | Truncate the log, or else overwrite the commit's first page with an empty commit. Neither needs an fsync to take effect in the page cache. | Reporting "outcome unknown" leaves the user guessing. The empty commit alone fails if the log was empty: SQLite syncs the header before it writes a page. `synchronous=OFF` for it would risk corruption. |
| A recovered commit that is not durable | The acknowledgement requires a completed checkpoint or a synced commit since the connection began. | Refusing to open the profile also refuses the backup from a failing disk. Returning the checkpoint's error misses one that another process has blocked. |
| No space for the log's index | An exclusive connection, which keeps the index in memory, for one transaction at a time | A persistent index file does not exist in a copied or upgraded profile. A lasting exclusive connection lets a `run` that started on a full disk block all commands for ever. |
| A backup from a full disk | Stream the pages from `sqlite_dbpage` into the cipher | A temporary file on the other disk would be plaintext. Serializing needs memory for the whole profile. |
| A failed export | Copy, then reserve, then rename. A shared lock keeps acknowledgements out between the first two. | Removing the reservation afterwards needs the disk that has just failed: 11 of the 26. |
| A move that only the account record has | It succeeds in state `saved`, with the failure as its problem. | Saving before publishing would lose the move with a device that never runs again. |
| Mail that does not fit | Remember its size, and download again once a file of that size can be written. | Retrying the commit from memory keeps the connection busy, which delays sending, and fills the disk at each attempt. |

**Limit.** If the failed commit has reached the disk, its removal has not, and the power then fails, the commit returns. No program can prevent that.
