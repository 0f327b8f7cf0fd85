# A relay that returned after 30 days never drained

**Found by** an independent tester (a model), on real processes. The former relay returned on day 33, and accepted mail that nobody fetched.

**Cause.** The drain had ended by its timeout, and the mailed order had expired. The last fetch succeeded, but requested nothing.

**Fix.** If that fetch succeeds and the relay has the drain API, the drain starts again (`TestRelayThatReturnsAfter30DaysDrains`).

**Cost.** Whoever takes over the domain during those fetches learns the new addresses, as during the 30 days.

**Open.** The device gives up after 50 failed fetches (`TestKnownIssueRelayThatReturnsAfterTheLastFetchGetsNoDrain`). Requests without an end would send the password and the new addresses to every later owner of the domain.
