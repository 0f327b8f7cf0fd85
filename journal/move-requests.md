# One connection per relay, and shared commits

This continues [arrival.md](arrival.md). At e8142287 the arrival took 118 of the 190 relay CPU-seconds of `scenarios/surge-one-machine`, on a loaded machine.
No function had more than 11% of the profile, so the counts were the thing to reduce. They are from virtual time, for all relays together, and
`TestMoveCostsTheRelaysTheExpectedOperations` pins them. The simulator's movers call `client.Move`. Their mailboxes have no fetched IDs, so they lack one request and one transaction.

| One move | e8142287 | f94f83ed | Two devices: e8142287 | f94f83ed |
|---|---|---|---|---|
| TLS handshakes | 3 | 2 | 3 to 4 | 2 |
| HTTPS requests | 4 | 4 | 5 | 4 |
| IMAP commands | 5 | 5 | 5 | 5 |
| Record operations | 13 | 13 | 21 | 16 |
| Signature checks of records | 12 | 4 | 17 | 10 |
| Transactions | 12 | 8 | 17 | 8 |

The eight transactions are the sign-up and the upload on the new relay, the account record and the drain on the old one, one on each of three
record relays, and the drain's copy on a witness. **The aim of one commit is missed.** On a busy relay they share commits.

## Changes

CPU times are those of the arrival phase, for 700 movers in a minute on 30 relays, with the versions running at once at a load average of 130 to 500. Each is one run.
About 4 s of each are chat and idle relays.

| Change | Commit | Gain |
|---|---|---|
| The locator travels with the account record, the new relay's copy with the upload, and an empty release state is not written | 2a61b25a | 20.5 s to 18.2; link frames from 11,669 to 7,823 |
| A busy relay commits sign-ups, drains and uploads in its slot | 9222d504 | With the next line, 18.2 s to 15.7; commits from 4,347 to 3,155, and Raft rounds from 1,420 to 698. Each of two steps waits up to 0.8 s longer. |
| curve25519-voi in place of `crypto/ed25519` | 9382ab91 | A verification takes 45 to 48 µs instead of 91 to 110, in a microbenchmark on that machine |
| The new relay admits the move first, and all requests share that connection | a2694446 | One request more. See [Overload](#overload). |
| Each record is verified once for all its copies | 62aa7aec | Checks from 8,332 to 3,789 in the arrival, and from 3,682 to 4,240 in the release. That run showed no gain in time (14.0 s, then 14.2), and the benchmark below shows 8%. |
| Packing an upload | 0fc24789 | 441 allocations and 233 kB to 14 and 144 kB |
| Full TLS records, an ordered read of the own record, and one commit point per slot | c4195b66, 36685203, e3ec61f2 | Not measured |

`bench/arrival` offers 300 moves per second to 8 relays of one node. These are the milliseconds per move in the CPU profiles, with both versions at once and a load average
of 180. The floor is 2.8 on an idle machine. In two earlier pairs the machine stalled and 8 to 26% of the moves failed; their sums per offered move were 5.32 and 5.35, against 4.88 twice.

| | Old relay | New relay | Record relays | Sum |
|---|---|---|---|---|
| Before 62aa7aec | 1.60 | 2.97 | 0.69 | 5.25 |
| 62aa7aec | 1.53 | 3.10 | 0.20 | 4.83 |

## The locator

It had left the account record's request because of [a lost message](bugs/locator-without-its-change.md): the compare-and-swap lost to a sibling, the device crashed,
and contacts learned an address whose password nobody had.

| Option | Outcome |
|---|---|
| Write it after the upload, on the same connection | Saves the handshake, and neither the three link requests nor the three commits |
| The holder writes it with its claim, 12 minutes later | Not built. Two users who leave a dead relay would not find each other for that long. |
| Save the change first, and send one request | Not built. A device that dies after the save has told no sibling. |
| Make it conditional on the account record on the same relay | Chosen, with the next. Alone, it loses the password if one record relay has both, the device crashes, and that relay dies. |
| Store the change as a proposal before the request, and complete it after a crash | Chosen. Alone, it fails if the device never returns. |

Only the first compare-and-swap carries the locator, since a merged change may have retired it.

**That was not enough for an account with siblings.** If one record relay had missed a sibling's `--retire-locator`, the compare-and-swap succeeded there, and the retired
locator named the new address to every blocked contact. The conflicts on the other two came too late. Such an account again writes its locator after the merge with all copies
(`TestRecordRelayThatMissedARetirementGetsNoLaterAddressUnderTheRetiredLocator`). With two devices, a move thus costs 5 HTTPS requests and 11 transactions instead of 4 and 8.

## Signatures

The first attempt [confirmed forged records](bugs/forged-first-record.md) to devices, and answered `unchanged` for them. Now the device's relay verifies, so a
device gets the same answers as before. Only a relay that lies gets a success for a forgery, and every read and conflict treats that as absent.
Batch verification gained nothing at the three signatures of a request: 142 to 148 µs for three. The library's last change is from 2023, so it only verifies, and a test compares it with `crypto/ed25519`, which has the secret keys and signs.
Both gave the same answer for 4,061 edge cases from the library's test data (small order, non-canonical encodings, Wycheproof), of which 503 are valid. The cost of signing with the standard library was not measured.

## Overload

In [the surge on 500 machines](thousand-machines.md), each attempt at an overloaded target first logged in to the closing relay, and held that connection for 30 s.
A slow target then got up to four more connections for hedged record writes, and one for a mailed drain order.

With these changes alone, `scenarios/surge-overload` still finished only about 25 moves per second, with lost leaders. With the relays' admission of 1f2db055 too, it finished about 120, with 2.1 handshakes
and 6.5 ms of relay CPU time per mover, the refusals included. The share of each part in that was not measured.

## Rejected

| Option | Why |
|---|---|
| The drain order over a link | Not built. The connection to the old relay stays for the waiting mail, and a request on it costs about as much as one on a link. When that relay is overloaded, mail is better: the new relay keeps and paces it. |
| Asking the old relay through the new one whether mail waits | Not built. It would spare only the connections of empty mailboxes, which are usual in the simulator alone. |
| The old relay's copy of the account record with the drain | Not built. It saves one link request, which a busy relay batches, and delays the one copy that a sibling reads before it sends. |
| Slots from half the present load | 35.3 s to 34.3 for 1,750 movers in 150 s, in one pair of runs. More users would wait for slots, and the whole surge is above both thresholds. |
| A sign-up without a commit of its own | Not built. A relay must count it against the capacity that it has advertised. |

## What stands in the way

At 12 movers per second a move costs about three times as much as at 300, with the same requests. The relays are then asleep between requests,
so each request pays for a wake-up and cold caches, and a record relay's commit is rarely shared: 4.5 commits per mover remained.
Three record relays are asked at once because a sibling, a restored device or a contact may need any of them while the other two are down.
At a high rate, the two handshakes are the largest part, and half of each is the hybrid key exchange.

**A wrong guess:** the first runs had three times the context switches. The shell had set `GOMAXPROCS`, which turns the relay's governor off.
