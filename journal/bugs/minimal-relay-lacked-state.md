# A minimal relay lacked the ACME account, pages, subscribers and banned mailboxes

**Found by** independent tests of the operator's tools and pages. The relay ordered certificates with a new account, `/privacy` was gone, a
second minimization lost the encrypted notice, and `resume` gave an empty mailbox.

**Cause.** Whatever nobody had thought of was dropped.

**Fix.** A list names the tables that are copied, and a test finds every table constant in the source and requires a decision. Banned
accounts are copied like others. Their mail still does not delay the end of a shutdown, since the minimal relay now keeps it. Changed
notices are stored directly, because retired addresses take nothing from the queue.

**Test.** `TestEveryTableIsCopiedRebuiltOrDropped`, `TestMinimalRelayKeepsThePagesAndTheACMEAccount`,
`TestMinimalRelayKeepsTheMailOfABannedAccount`, `TestMinimalRelayMailsChangedNoticesToSubscribers`.

**Cost.** A minimal relay keeps the subscribers' certificates. Each changed notice takes about 1 kB per account.
