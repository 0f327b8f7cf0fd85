# Three nodes elected no leader at a round trip of 2.8 s

**Found by** the virtual-time soak, seed 1799473695219. The term rose from 2 to 897 in 33 minutes.

**Cause.** The election timeout of 1 to 2 s ended before any vote, or any answer to a new leader, returned.

**Fix.** From the fourth term without a commit, each one slows Raft's clock further, to at most a quarter. The factor is computed from the current and the applied term,
so it has no state, and the first commit resets it. Counting time without a leader was rejected: it would delay the election after every partition, which raises no term.

**Test.** The schedule `election-on-slow-links`. It has a leader 19 s after the links slow down, in term 7, and keeps it.

**Cost.** Later rounds of an election that has failed three times are slower.
