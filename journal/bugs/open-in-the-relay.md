# Three open bugs of the relay

**Found by** independent testers (models). No fix was tried.

| Symptom | Cause | A possible fix | Test |
|---|---|---|---|
| After an announcement, its withdrawal and a new one, at most 1 of 12 clients with full mailboxes warned of the current date | Each deferred notice has its own backoff, and the client keeps the last to arrive | The client asks the relay after any notice | `TestKnownIssueLateWithdrawalHidesANewerShutdownNotice` |
| Behind a proxy that passes only `/mxdeliv`, users of a Vostok relay get all 200 key packets | Nothing on that port tells it from a stock relay | Read the SMTP greeting too | `TestKnownIssueProxyForOnlyMXDelivShowsTheRecipientCount` |
