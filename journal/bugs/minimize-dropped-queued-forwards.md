# `relay minimize` dropped queued forwards, and ended drains unasked

**Found by** an independent fault test: the target of a `relay forward` was down during the command, and never got an accepted message. A
first-time user's test found that nothing mentioned the running drains.

**Cause.** Forwards counted as safe because the old mailbox keeps the message. An app that needs a forward never fetches there.

**Fix.** The minimal relay keeps each target that lacks mail, and forwards from its first unconfirmed message, refused ones included. The
command asks on a terminal before it ends drains, and otherwise warns. See journal/minimal-relay.md.

**Test.** `TestMinimalRelayFinishesTheForwardsOfItsOriginal`, `TestMinimizeAsksBeforeItEndsDrains`.

**Cost.** A target may be sent again what it has. A Vostok relay drops that.
