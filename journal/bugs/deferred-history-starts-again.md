# A deferred history started again, and filled the user's mailbox

**Found by** an independent tester (a model). A phone had missed 16 photos, and a stock relay's rate limit deferred one of the last mails of the laptop's history. Each `sync` sent the first 12 to 15 again, 40 MiB, and the phone never got the rest.

**Cause.** A request stayed stored until its whole answer was submitted, and nothing recorded the accepted part. The same held for the answer to a digest's placeholders, and for a complete history whose following inventory was deferred.

**Fix.** After a failure, the stored request gets the items and the size that a relay has accepted. The next attempt skips those items, and counts that size against the 32 MiB of a round. A newer request replaces it, as before. Earlier releases ignore the field.

Asking the sibling for a new inventory instead was rejected by reading: it needs the sibling online again, and a digest does not cover every item.

**Test.** `TestHistoryContinuesAfterAFailedMail`.

**Cost.** One write per failed attempt that has sent something. If the relay loses the accepted mails, the next comparison repeats them, not the retry.

A killed process repeats its attempt once.

**Open.** One message of over 25 MiB or 197 files goes in fragments of 4 MiB, and starts again at its first (`TestKnownIssueFragmentsStartAgainAfterAFailedMail`). That matters if it has more fragments than the relay accepts in a row.
No fix was attempted: the message's document can change between attempts, so continuing needs a stored copy or a digest of the content.
