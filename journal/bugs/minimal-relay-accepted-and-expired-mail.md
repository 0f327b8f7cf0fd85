# A minimal relay could accept mail, and deleted mail after 60 days

**Found by** independent tests of the operator's tools. `relay forward` and `relay account create` left active addresses. Daily logins let
the notice and the unfetched chat expire.

**Cause.** Each caller had to remember that the relay is minimal. Its 10 years were three of four periods in `relay.toml`, which
configuration management may also replace.

**Fix.** The two functions that make an address active refuse on a minimal relay. All four periods follow from the store being minimal,
also for one of an earlier release.

**Test.** `TestMinimalRelayActivatesNoAddress`, `TestMinimalRelayKeepsMailUnderItsFormerConfiguration`.

**Cost.** One row read per sign-up. An operator cannot shorten the 10 years.
