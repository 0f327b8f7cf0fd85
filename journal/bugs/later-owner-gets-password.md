# A later owner of a former relay's domain got the password

**Found by** an independent test of the operator's tools, and a review of the documented limits.

**Symptom.** If the domain changed hands during the drain, or the password was a chosen one, the device logged in there, and could send its new addresses.

**Cause.** Only the order key gave a proof, and only after the drain.

**Fix.** Devices pin [the relay's identity key](../relay-identity.md), and ask for a signature before each login to a removed address.

**Same mistake.** A failed proof was final in two further cases, which an independent fault test found. A maintenance page's 404 ended an unstarted drain or the last fetch,
and a relay that returned after 30 days never drained a chosen password. A 404 now counts as an outage, and the identity key is the proof for a chosen password.

**Tests.** `TestLaterOwnerGetsNoPasswordOfAPinnedRelay`, `TestFormerRelayKeepsItsIdentity`, `TestRelayThatReturnsAfter30DaysDrainsAChosenPassword`, `TestRetirementIsDueUntilTheRelayAnswersAndAfterItsLoss`.

**Cost.** One request per connection to a draining mailbox.
