# Limits of the relay and its tools that remain

These were argued from the code, and none was tried unless its entry says so.

| Limit | Why it remains |
|---|---|
| Mail that a relay loses is repeated only by a device of its sender | The sending relay would keep every delivered body and its recipients for 30 days. That is a new store, and the record of who writes to whom that relays now avoid. It would not help with a dead relay, whose users only a device can find. |
| A sole device that is restored lacks what it fetched since | The relay deletes on acknowledgement. A backup that counted as a linked device would fill the mailbox, and defer new mail. |
| One node loses what came after its backup; two lost disks of three lose writes | No copy remains. Senders repeat chat. |
| One node: a damaged log record loses the later ones, and a damaged table stops compactions | Change sets are physical, so a later one can count references that the lost one made. Replaying past it would serve wrong mailboxes. Parity is a new format; three nodes are that redundancy. |
| A stock relay deletes an update after 20 days | It reports no fetch, so only repeats without evidence would help, and they break the budget. |
| A stock old address forwards nothing, and stock relays hold no updates | The new relay would need an IMAP client and the user's password, or a new kind of account. |
| A Delta Chat user who has not subscribed gets no drain | The app tells its old relay nothing. |
| Holders see the contacts' addresses, and a relay sees which mailboxes share a payload | A holder must address the mail. Hiding local parts needs a key for each relay and a new format, which stock relays would lack. |
| Record relays see release times and a watching device's IP address | It needs cover traffic, and a proxy for long polls. |
| Any certificate is accepted from an IP address or a name with `_` | No authority issues one for such a relay, and a pinned key would stop its mail when it is reinstalled. Excluding MX names gains nothing: whoever can forge an MX record can name a host of their own, with a valid certificate. |
| A party with many domains can fill the list of record relays or an update quota, and anyone a chat quota | The relay cannot tell a contact from a stranger without keeping each user's contacts. A full mailbox defers, and loses nothing. |
| Pebble's manifest can name a deleted account | It holds the first and last key of each table. Hiding them needs hashed keys in every table. Packs are rewritten without their deleted slices. |
| The largest node of the surge takes 1,630 MiB against a target of 1,536 | That is tuning; the target is not `limits.memory_bytes`. |
| Three nodes are down if one restarts while another is down | One peer cannot rule out an outdated disk. `node continue` lets the operator do so. |
| A leader with a slow disk and commits under 3 s stays | A stricter rule [handed over under plain load](damage.md#slow-leaders). Comparing fsync times needs a new probe. It costs time, and no answer. |
| Four floods can cut a bystander below half their rate | It costs time, and no answer; see [the attempts](bounds.md#the-bystanders-share). |
| A stock sender reports a failure for chat that a closing relay has stored | SMTP has no reply for "stored, but may be lost", and 250 would confirm mail that nobody may fetch. |
| `relay check` passes behind a firewall for other hosts | Nothing that the host can do alone differs between the two cases. [Another relay would have to connect back](bugs/check-misses-blocked-port-25.md). |
| A client of dcdf494 with over 16 contacts at one address makes its holder store repeats there | Results are recorded by address, so all of them are retried. Current clients split such a group. `TestKnownIssueUnpartitionedUploadFailsAtASharedAddress` shows the refusal, but not the repeats. |
