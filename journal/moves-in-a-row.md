# What a device asks of relays

## Many draining addresses

**Problem.** One profile moves round six of eight local relays, at time scale 10 on 3 cores. Its 60th move took three to five times as long at 013c8072 as at 8252bf8, and
[still 1.5 times](drain-confirmation.md) after the fixes of drains. A trace of that move showed, for each of the 60 drains, a login, a list of
its uploads, six record reads and a PUT, and 14 proofs of identity over HTTPS. The device spent a quarter of its CPU time on loading its own account.

    VOSTOK_TEST_BINARY=PATH go test ./test/e2e -run '^$' -bench MovesInARow -benchtime 1x

These are milliseconds for the 60th move, each the median of moves 58 to 62. The first two rows are alternating runs. Other work kept the machine's load average near 90.

| | No contacts | One contact | Third move, no contacts |
|---|---|---|---|
| 8252bf8 | 281, 250, 276 | 267, 256, 307 | 59, 66, 61 |
| 63551875 | 245, 271, 285 | 424, 441, 429 | 46, 50, 69 |
| 013c8072, one run | 809 | 1,535 | 81 |

Without contacts the two are equal within the noise. **With a contact the target is missed by 60%,** because every former holder of a burst now gets each later version, so that it
cannot send an older one. The steps below are single runs without contacts, apart from the third, and differences under 30 ms are noise.

| Commit | Changes | 60th move |
|---|---|---|
| dd6e3e5e | | 386 |
| 4417a5bc | The proof of identity precedes the login on the same connection. Records are read through a further relay only if that can change the holders. The account is parsed once per stored form. A redirection no longer blocks its connection. | 328 |
| 3e0b8d3d | The drains that forward to the current mailbox are read while the change is saved | 265 to 314 |
| 63551875 | The uploads of a further change are concurrent. A former record relay that keeps the account record takes the locator with it. | 245 to 285 |

**The cost still grows with the drains,** by a connection, a list and a PUT each. Each former relay has to learn the new target, or its mail would depend on the relay in between.

| Not built | Why |
|---|---|
| An address drains into a later one on the same relay, and is never redirected | It helps only users who return to a relay. A sender's query for a delayed forward names the current target, so it would miss the chain and repeat the update. |
| The new relay mails the orders | A later owner of the domain would get the new addresses without a proof. |
| No login at a drain that forwards | The PUT needs a connection anyway. |
| An interval between the writes to a witness | One run without those writes took 271 ms instead of 328, because they make the record relays wait for their slots. But a lost disk would lose more drains, and the surge would gain nothing. |

**Wrong guesses.** The requests were not most of the time: over half is spent waiting for slots and paced commits, and slots are newer than 8252bf8. And the first move had not become slower. It
was measured within 2 s of the relays' start, whose writes make them pace their commits.

## The surge

**No gain in relay CPU time was measured for these.** The counts are from traces of small scenarios, and from virtual time.

| Change | Commit | Removes |
|---|---|---|
| The proof on the login's connection | 4417a5bc | One handshake per connection to a draining mailbox |
| Records are read only through a relay that may be replaced | 4417a5bc | Six record reads per former holder, in each further change of a burst |
| The account record is only read before a change | 3e0b8d3d | Four writes, if the state was unpublished. That is rare for users, but true of every seeded account with siblings. |
| A running mover lists no uploads at a drain that can have none, and none at all between checks once all is delivered | dd631914 | 21.4 lists per device to 16.1, for 15 devices with about 70 moving contacts each |
| It reads only the states of the domains that its queries depend on | dd631914 | 1,613 domains in 266 requests to 1,166 in 263, with only 10 relays |

An offline move of one device still costs 2 handshakes, 4 HTTPS requests and 6 IMAP commands, as at 013c8072. Its record operations had risen from 13 to 18 only through the drain's copies on three witnesses.

A chat message costs a `NOOP` per mailbox, the submission, and one query per device. The `NOOP` stays, since it alone shows that no waiting mail removes a recipient.
The download of fetched IDs after an acknowledgement at a draining mailbox stays too: the new relay may have refused that forward.

## Lookups

The sudden death had 145 lookups per mover. A trace of two deaths with 335 moves had 6,663:

| Share | Lookup |
|---|---|
| 83% | The first of a device for that contact and version |
| 12% | At a further record relay, because the first had no newer list. A locator may have reached only one. |
| 5% | At the same record relay again, mostly by running devices |

So the number follows the contacts on dead relays, and none was removed. The trace had no partition.
