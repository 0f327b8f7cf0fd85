# `relay check` passes although outbound port 25 is blocked

**Found by** a review of the documented limits.

**Cause.** It made SMTP connections only to the relay itself.

**Fix.** The check `outbound` connects to the known relays. It fails if some answer over HTTPS and none of those on port 25, so a relay that is down causes no error.

**Test.** `TestCheckNamesEachFault`. **Cost.** Two connections per known relay.

**What remains.** A firewall that blocks only other hosts: `TestKnownIssueCheckMissesAFirewallForOtherHosts`. Another relay would have to connect back on request. That is a new protocol request with its own limits against abuse, and was not built. The greeting of record relays is no substitute: it tests only port 443, and its result shows only in a random sample of 12.
