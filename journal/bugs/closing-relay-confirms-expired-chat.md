# A closing relay confirms chat that it has deleted unfetched

**Found by** an independent tester (a model), in a review of the fix that confirms fetched chat. With `retention.max` at 20 days, the sender's retry on day 21 got `250`, and the message was neither queued, stored nor reported.

**Cause.** A retry took "has a delivery record, and is not in the mailbox" for "fetched".

**Fix.** When unfetched chat expires, its recipient leaves the delivery record, so a retry stores it again and is deferred again. Deferring without storing would have needed a new mark in the record, and a returning user would have found nothing. The deletion of an account had the same effect, so a retry of chat for a deleted account is now refused.

**Tests.** `TestRetryStoresChatThatExpiredUnfetched`, `TestRetryForADeletedAccountIsRefused`.

**Cost.** One read for each message that expires unfetched. A sender who lost the reply, and retries after the account's deletion, is told of a failure even if the message was fetched.
