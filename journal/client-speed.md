# Client speed

The targets: 1 ms of CPU per applied update, 10,000 waiting updates in 5 s, and every command within
200 ms at 5,000 contacts and 100,000 messages. The benchmarks in `client/benchmark_test.go` run the real
binary against a relay in another process. Unless noted, figures are the median and range of three
alternating runs of commits 568cb90 and 391d4d3 on an otherwise idle 32-core machine.

## Applying updates

With one key packet per update and one transaction per batch, two targets were met without tuning: 0.34 ms
of CPU per update in a batch, 0.76 ms alone, and 2.2 s for 10,000.

That benchmark hid a cost. Measuring the whole `vostok run` process, with each update arriving alone, gave
3.4 ms (3.3–3.6). Every change of a contact's list woke all six tasks of `Run`, and each took a lock and
loaded the account to find nothing to do. The changes below brought it to 2.0 ms (1.7–2.1).

To see what each gains by itself, each was reverted alone. These are five alternating runs on 4 cores of a
busy machine, which doubles all figures.

| Variant | CPU per update, ms |
|---|---|
| All changes | 4.04 (3.60–4.18) |
| Without: wake the tasks only if the user's own update is undelivered somewhere | 6.08 (5.49–6.97) |
| Without: do not wake the acknowledger when it is already scheduled | 4.56 (4.39–4.67) |
| Without: send the next `FETCH` without waiting for the end of `IDLE` | 4.11 (3.87–4.59) |

The last is within the noise; it stays because it saves a round trip. Keeping the cursor in the connection,
instead of reading it before each fetch, was not measured alone: that read was 6% of a profile.

A lone update thus still costs the process twice the target. In that profile, decryption and verification
were 17% and the fsync 11%; the rest is spread over IMAP, TLS, SQLite and the scheduler.

Committing fetched mail without an fsync, and syncing only before an acknowledgement, would lose no mail.
It was rejected because a power loss would then move a stored relay list backwards until the next fetch,
and repeat messages that a program has already acted on.

## Listing 100,000 messages

All commands but `inbox` and `move` were well within the limit at once. `inbox --json` took 751 ms
(749–764): the pure-Go SQLite driver and `encoding/json` each cost microseconds per message.

| Option | Outcome |
|---|---|
| List only the newest messages by default | Rejected: a script would silently get part of its inbox. |
| Pack the columns in SQL, and write the JSON by hand | Not built: two more encodings of a message to keep in step. |
| Read and format pages on up to 8 connections, and write them in order | Chosen: 141 ms (114–160). |

The paging came with a decoder that avoids reflection and a higher garbage collection threshold; these were
not measured apart. On 2 cores the command takes 255 ms (244–269), down from 839 (816–929), and misses the
target.

`move` takes 203 ms (203–209), with about 1 s of CPU over all cores for 5,000 key packets. The figure includes
the sign-up and the upload, and with them the relay's fsyncs.

## Two cores

A profile of `inbox` showed half of the time in SQLite and its driver. With `--json`, 40% was
`encoding/json`; without, 20% was escaping text rune by rune. In `move`, 45% was X25519, 27% was
parsing the three signatures of each stored certificate, and about 10% was garbage collection.

- The escaper copies nothing if the text is safe, and pages reserve their memory.
- The common kind of message is written without reflection. This is the second encoding that was
  rejected above; a property test fills every field by reflection and compares it with the library's.
- `move` collects garbage less often, and decodes only the subkey of a certificate in the usual form.
  A fuzzer compares that with the full parser.

Five alternating runs of d2a558b and c7d9798 on an otherwise idle machine, in ms. The changes were
not measured apart, and the commits also differ in the relay.

| Command | 2 cores, before | After | 32 cores, before | After |
|---|---|---|---|---|
| `inbox --json` | 256 (224–351) | 193 (166–279) | 143 (115–163) | 121 (108–124) |
| `inbox` | 247 (237–292) | 225 (184–264) | 163 (138–187) | 140 (118–153) |
| `move` | 365 (341–390) | 268 (264–296) | 194 (183–208) | 133 (120–205) |

Only the gain of `move` on 2 cores is clear of the spread of both sides. It still misses the target
there, with 457 ms of CPU, most of it two X25519 operations per contact. One ephemeral key for all
packets would save the cheaper of the two, but the library cannot reuse one, and it would mean
writing the key packet's cryptography here. The text listing also misses it, and reads all contacts
before its first page.
