# Fetching in binary batches

## The problem

No figure counted the fetch, which cost the relays as much as the surge: 51 to 54 µs per update, at 70 updates
per mailbox. 15,000 deliveries per relay CPU-second with the fetch leave about 26 µs for it.

A mailbox took three round trips after the handshake in the audit, and as many on a device with a cursor. A three-node relay confirmed its
leader twice. Every slice allocated its whole checksum blocks and two copies for MIME, and 150 kB went out in TLS records that started small.

## The design

- `XVOSTOK BATCH` sends a slice as its four parts, and the device assembles the bytes that `FETCH` would return. Digests of cursors,
  deduplication, copies for siblings and events therefore stay as they were. Relay and device share `mailbatch.Entry.Assemble`.
- The device sends the login, `SELECT`, its cursor check and the first batch request in one write. It asks for the next batch
  before it stores the last one.
- Commands that arrived before a Raft round began share that round.
- The acknowledgement is unchanged: a request of its own on the same connection, after the device's commit.

| Option | Outcome |
|---|---|
| An HTTPS endpoint | Not built. A running device would need a second handshake, a fifth of a session's cost, and an acknowledgement must use the connection that read the mail. |
| `PUSH` as the only fetch | Not built. It has no flow control, so the device would drop the content beyond 4 MiB and download it again. |
| Wait for the capability before asking | Costs a round trip and a Raft round. Dovecot and earlier relays answer the unknown command with `BAD`, and go on. |
| The device derives the Message-ID | Saves 36 of about 1,270 bytes and 1.4% of the time, but makes the derivation part of the protocol. |
| The reply to `SELECT` shares a write with the batch | Saves one of about seven writes. Rejected: a device gives its login 2 s, which must not include a transfer or a wait for memory. |
| One write for the whole batch | Not built. The stall detection of a memory reservation needs writes of at most 16 KiB. |

## Measurements

The scenario has 6,000 accounts with 402 contacts on average, on 30 relays of 4 cores. Three of those have three nodes, and serve 40% of the
sessions. 17.5% of the accounts move within 10 s, which makes 425,858 deliveries. The figure is the relays' CPU time in the audit per delivery.
Each series alternates two versions on an otherwise idle 32-core machine.

| µs per update | `039e5ddd` | New | New has |
|---|---|---|---|
| With CPU profiles | 64.5, 53.6, 57.9 | 35.5, 36.3, 36.7 | `7b774676` and the batches |
| Without | 62.0, 55.9, 53.8 | **32.3, 31.3, 31.7** | Also slices read into a reused buffer, and `SELECT` without the scan for quarantined mail |

The target of 26 is missed by 22%. Context switches fell from 134,000 to 86,000, and Raft rounds from 4,300 to 2,500. The second series also has
other changes of the store, and profiling costs something itself, so the last two steps have no figure of their own. In profiles on differently
loaded machines, reading entries fell from 24% to 21% of the time, and `SELECT` from 4.4% to 1.5%. `7b774676` was not measured alone.

`go test ./test/imapload -run '^$' -bench FetchMailboxes -benchtime 600x` separates the protocol from the other changes, which both rows have.
This is one run at a load average of 150:

| Relay CPU µs per mailbox (context switches) | One node | Three nodes |
|---|---|---|
| IMAP | 3,098 (18) | 4,985 (46) |
| Batches | 1,957 (7) | 3,144 (21) |
| Batches and the acknowledgement | 2,887 (17) | 5,233 (43) |

## What the figure leaves out

- The audit acknowledges nothing, before and after this change, since a real client may still need the mail. With two sessions at a time,
  an acknowledgement adds half to two thirds; a busier relay shares its commit.
- A login after more than a day commits `LastLogin`. Seeded accounts have a recent one, so no figure has that commit. It stays durable
  before the reply, because the deletion of idle accounts and `GetAbsenceStart` rely on it.
- The audit skips most former mailboxes of movers.

The audit now shares the client's fetch, which it used to check with an IMAP library. A fetch that loses or changes a message still fails the
run, since the inspector decrypts with its own code. But scenarios no longer read most mailboxes with `FETCH`; a test compares the two forms.

## What stands in the way

The profile is flat, and the kernel's system calls take a third of it.

| Part | Share | What would reduce it |
|---|---|---|
| TLS handshake | 20% | Nothing that keeps the post-quantum key exchange |
| Reading slices | 21% | Half is `pread` of 4 to 8 KiB for 1.2 kB. Smaller checksum blocks need a new segment format. |
| Socket writes, with the tunnel | 12% | Larger writes |
| Accepting, reading and closing sockets | 10% | |
| Scheduler | 7% | |
| Raft and the followers' tunnel | 7% | Devices that connect to the leader |

## The device

Applying an update in a batch of 512 took 429 µs of CPU time (`BenchmarkApplyUpdates`, one run on a loaded machine). In the profile, three
signature checks take 140 µs, X25519 45, the serial transaction 92, and parsing the MIME that the device has just assembled 27. Ten thousand waiting
updates took 475 µs each in `vostok sync` (`BenchmarkReturningDevice`, whose updates are whole messages). This change does not make that faster.
A mailbox of 70 takes 30 ms, so the two possible steps were not built: decoding the next batch during a commit, and
skipping the two signatures that a stored certificate already has.
