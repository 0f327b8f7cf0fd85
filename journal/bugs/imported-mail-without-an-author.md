# `relay minimize` dropped imported chat with an unparsable `From`

**Found by** an independent tester (a model). Unfetched chat from `john.doe.@stock.test` counted as fetched, and was missing on the minimal relay.

**Cause.** The import left its sender empty, which marks the relay's own notifications.

**Fix.** It gets a placeholder as its envelope sender. A drain's target refuses such a header, so the mail stays in the old mailbox. Mail that was imported earlier keeps its empty sender.

**Test.** `TestMailWithAnUnparsableAuthorCountsAsUnfetched`.
