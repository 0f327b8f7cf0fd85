# Three faults between relays that stay open

The options were judged by reading; none was built.

**`/progress` shows where other users write** (found by an independent tester, a model; `test/known/progress_reveals_peer_relays.py`). A known domain is `is_connected` at once.
Answering only for the account's own tickets would blind siblings and movers, whose resends depend on that state. Waiting for the first probe would equalize the content for live
domains, but not the latency or `down_for`, and would slow each sync that names a silent one.

**A replay after 45 days is stored again** (found by a model's reading of the documents; `TestKnownIssueReplayAfter45DaysIsStoredAgain`). The delivery record has expired by then.
Refusing old signatures would refuse a drain's old mail. Exempting links would not help, since any domain can open one.

**A bounced update counts as delivered** (found the same way; `TestKnownIssueBouncedUpdateCountsAsDelivered`). Mail to `keyupdate@` is refused. To use a bounce, the holder would
have to map Message-IDs to uploads and withdraw a delivery that other holders have already merged.
