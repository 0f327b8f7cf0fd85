# A short suspension, or a restore, cancelled the drain of a Delta Chat user

**Found by** an independent fault test of move links. The old account was suspended, or missing after a restore, when the new relay redeemed the ticket. No drain ever started.

**Cause.** The origin refused for good, and the successor deleted the ticket. The postmaster had the same mistake: it stored a restricted subscriber's list without following it, and the app sends a list once.

**Fix.** A valid ticket of a restricted or missing account gets a temporary failure, after the origin has tried to recover the account: an app that has removed the relay never logs in again. The postmaster follows the stored list when a suspension or a ban is lifted.

**Tests.** `TestRedemptionWaitsForARestrictedOrLostAccount`, `TestRedemptionBringsBackALostAccount`, `TestSubscriberWhoMovesDuringARestrictionGetsADrainAfterIt`.

**Cost.** One request every 10 minutes, for at most 5 weeks.
