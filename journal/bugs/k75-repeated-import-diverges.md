# A repeated import doubles mail, keeps what was deleted, or changes UIDs

**Found by** two independent testers (models), in five ways: a rebuilt `dovecot-uidlist` doubled the mailbox; one unlisted file stopped deletions and flags; a `.DeltaChat` folder shifted new UIDs; unlisted mail of one second was reordered; a deleted or locked account kept its password and mail.

**Cause.** A message was identified by its UID, which is a guess for an unlisted file and changes with `UIDVALIDITY`. Names were sorted as strings, although their microseconds have no leading zeros. Only the directories that the source still had were visited.

**Fix.** The [file records and the renumbering](k25-import-skips-mail.md) remove the first three. Unlisted files are sorted by their numbers, before those of `.DeltaChat`. A password that the source has locked is locked here. Until the relay has run, an account whose directory is gone is deleted.

A missing directory may be an incomplete copy, so that deletion is reversible: the cursor notes it, and a later run imports the account again. A run on another directory, such as a few repaired mailboxes, deletes no account and reports them.

**Tests.** `TestFinalImportDoesNotDependOnEarlierOnes`, `TestUnlistedMailOfOneSecondKeepsItsOrder`, `TestImportMirrorsLockedAndDeletedAccountsReversibly`. `TestBadMailboxesAreReportedAndKeptFromStrangers` expected a repaired message under a new UID, and now expects the source's.

**Cost.** One more pass over the accounts, with one `lstat` each.
