# A holder that could not connect out delayed its standby

**Found by** the soak, seed 1799499201606. The update reached a mailbox 33m42s after the save, when the fault ended.

**Cause.** The holder reached one record relay, over a link that this relay had opened, and left an unused claim there. Another record relay was down,
so the standby needed that one for its majority.

**Fix.** A holder that reaches no majority withdraws its unused claim in the same round.

**Tests.** `TestClaimWithoutAMajorityIsWithdrawn`, `late-update-from-holder-without-outbound.txt`.

**Cost.** One record write in that case.
