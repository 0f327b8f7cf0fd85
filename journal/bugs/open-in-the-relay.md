# An open bug of the relay

**Found by** independent testers (models). No fix was tried.

| Symptom | Cause | A possible fix | Test |
|---|---|---|---|
| Behind a proxy that passes only `/mxdeliv`, users of a Vostok relay get all 200 key packets | Nothing on that port tells it from a stock relay | Read the SMTP greeting too | `TestKnownIssueProxyForOnlyMXDelivShowsTheRecipientCount` |
