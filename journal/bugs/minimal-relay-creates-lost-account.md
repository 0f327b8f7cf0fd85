# A minimal relay creates a lost account as an active one

**Found by** an independent tester (a model), in a review of issued credentials. An account that a restore had lost logged in to the minimal relay, and sent and received mail there.

**Cause.** An issued password creates its account in every sign-up mode, and a relay was minimal only in that its copied accounts were retired.

**Fix.** `relay minimize` writes a row that retires all unknown addresses too. The login is refused with the date and the suggested relays. The row applies only while the shutdown notice stands, so withdrawing it leaves no hidden state.

**Test.** `TestMinimalRelayCreatesNoLostAccount`. **Cost.** One row.
