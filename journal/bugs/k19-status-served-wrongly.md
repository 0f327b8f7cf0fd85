# `status` and `move --wait` reported `served` wrongly

**Found by** independent testers (models) and the soak.

**Cause.** The status mixed the evidence of two versions, a summary covered contacts that no upload had, and `move --wait` looked nobody up.

**Fix.** The status reports one version. A summary lists its deliveries, or counts them above a bound. Waiting looks up the unreached contacts.

**Tests.** `TestSummaryCoversOnlyUploadedContacts`, `TestWaitUntilServedLooksUpUnreachedContacts`. The first cause was already gone at 26255ff;
its case passes there, and no Go test was seen to fail for it.

**Cost.** The account record is larger by the summary's tags.
