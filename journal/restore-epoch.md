# UIDs after a restore

A restore changed `UIDVALIDITY`, as RFC 3501 asks. Delta Chat answers that by jumping to `UIDNEXT`, so it skipped all waiting mail. The only way to keep its mail is to keep `UIDVALIDITY` and never reuse a UID.

The first plan was one floor for all mailboxes, a million above the highest UID. Delta Chat's source rules that out: it fetches `n:n+499` until it reaches `UIDNEXT`, so a gap of a million is 2,000 round trips, and one imported mailbox with high UIDs would have imposed its gap on all. So each mailbox skips by the same amount from its own next UID, applied lazily from one row.

The skip is 65,536 plus 512 times the square root of the backup's age in seconds. A constant would give two restores of one backup the same UIDs. A linear term large enough for that, such as 16 a second, costs 2,800 round trips for a day-old backup; the root costs 430, and still separates restores that are seconds apart while the backup is young. It is a bound on honest traffic, not a proof, so Vostok devices also get an epoch and keep checking their last message.

An account that the backup lacks is created again by its next login. With a random `UIDVALIDITY`, a second Delta Chat device would skip its mail, so new accounts share one value per relay. They cannot be told from really new ones, which therefore pay for the gap during 30 days after a restore. Later ones start at UID 1 with a value of their own.
