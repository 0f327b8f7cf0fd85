# `POST /progress` shows to which relays other users write (open)

**Found by** an independent tester (a model). A new account named several domains, and only the one that another user had written to was connected.

**Cause.** The state of a destination belongs to the relay, and the reply does not wait for the probe that the request starts.

**Tried: hiding a domain from an account for 5 s after it first asks.** By then every domain has been probed. The script passed, but a single `sync` no longer learned of a relay's clean shutdown:
`TestSenderWhoLearnsOfTheDeliveryAfterACleanShutdownSendsNothingAgain` and `TestSenderWhoReadsTheUpdateAfterACleanShutdownSendsNothingAgain` failed. It was undone.

**Tried: a constant wait of one second for the probes,** at an account's first request for a domain. The script passed: all three domains had the same state.
But on that build the stranger still found the relay in 5 of 5 runs, without `/progress`, by timing a first message to an account of their own on each candidate.
It took 1.4 to 2.8 ms over the open link and 4.0 to 6.1 ms otherwise, on one machine; a real network adds the round trips of the handshake. The wait would slow a `sync`
and hide nothing, so it was undone. The leak ends only with links per account, or with links to all relays.

**Rejected on paper.** Answering only for domains that the account has written to: anyone can write to any domain. Waiting for the probe: the time of the reply then tells the same.
Probing anew for every request: one probe per `sync` and domain. And the time at which a dead relay last answered comes only from others' mail, while the ledger needs it to repeat lost chat.

**Test.** `test/known/progress_reveals_peer_relays.py`.
