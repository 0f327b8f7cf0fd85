# What a hidden relay and a blocked contact can recognize

**Method.** `internal/client/engine/hidden_move_privacy_test.go` records the IDs and domains of all queries, the fetched indexes, and the
Message-ID and ciphertext of all fetched mail. Nothing that was seen with the former address may appear with the new one where the former relay can
see it, and the new address must answer `absent` for every earlier ID.

| Leak | Found by | Fix |
|---|---|---|
| For an unconfirmed message, the draining relay was asked with the former login for the new ID. The resend from the new address had that ID. | The test | A hidden relay gets no query. A copy that it still has in its queue may then arrive too, and devices drop it. |
| The siblings' copy named the former domain in a request to the new relay, which then probed the hidden one. | The test | That domain is left out. |
| A hiding change of `8252bf8` has no salt, so drains and uploads carried IDs across it. | Reading | Such IDs are stripped, and uploaded only once a later change has brought a salt. |
| The hidden relay was a record relay of an unreached contact. It got the key that the former login had watched from the new relay, 0.1 s after the move. | Real processes, with a relay that logs every request | It is asked only if no other record relay answers. Never asking it would lose a contact who has no other; the former login ends with the drain. |

**A wrong alarm.** With two devices, the same ciphertext appears in both mailboxes. The device copies it there, and the former relay does not see that.

**Not covered.** Times and sizes of mail, and the holder of a contact's update, which can pair the addresses of a single redirected recipient.
The threat model names both.
