# A dead relay counted as connected

**Found by** an independent tester (a model), and by the virtual-time soak, seed 1799472472043.

**Symptom.** A relay confirmed a message and died. Its domain then left DNS, served a static web page, or was blocked
by the sender's operator. The sender's `status` showed nothing pending, and the message never followed the recipient's move.

**Cause.** One flag meant both "an attempt gets a result" and "the relay is alive". A DNS refusal and a block give results,
and the `/mxdeliv` probe took any HTTP status below 500 for an answer. A server without marks in the place of one with marks was no signal either.

**Fix.** Only an answer of the server that has the confirmed mail ends an outage (`queue/outage.go`).

- A nonexistent or blocked domain is down, whether or not it ever got mail. Its mail is still refused as before.
- The probe accepts 405, which filtermail's source gives a GET. After any other status it checks SMTP.
- A foreign mail server in the place of a relay with marks is an outage. After 10 minutes that becomes one loss, and the
  domain is connected again. The wait keeps a backup MX host from turning a restart into a loss of 30 days of mail.
  A Vostok relay that answers without marks, as over SMTP, has lost nothing.
- A device lets `down_for` override `is_connected`, since older relays send both.

**Not chosen.** Clearing the flag stops the refusal of queued mail, because a stream that is not connected only probes.

**Tests.** `queue/outage_test.go`, `TestProbeSucceedsOnlyIfAMailServerAnswers`, `TestOutageOverridesTheConnectionThatAnOlderRelayReports`,
and the schedule `dead-relay-without-dns`. Three queue tests expected such domains not to be down, and now expect that they are.
Nothing was run against the real filtermail.

**Cost.** A holder keeps updates for a nonexistent or blocked domain as for any relay that is down, instead of having them refused.
A nonexistent domain is looked up every 8 s to 2 minutes, not every 5. No format changes.
