# The record store

## Problem

Every move writes a locator to three record relays, and an account with several devices
also reads and writes its account record. The target of 25,000 deliveries per CPU-second
leaves a mover with 400 contacts 16 ms of relay CPU in all, so a few TLS handshakes would
be a large part of it. Keys are free, so writes also need someone to charge.

## Who connects to the record relays

| Option | Handshakes per move | Who can be charged |
|---|---|---|
| The device, with a voucher signed by its relay | 3, and one more signature check on each relay | The signer, after a key lookup |
| The device's relay, on its pooled connections (chosen) | None once the pair of relays is connected | The authenticated peer |

Only the second was built for writes. Reads exist in both forms, so they show the
difference. `BenchmarkMove` in `internal/relay/records` counts the CPU time of the client
and four relays for three copies; three alternating runs of 1,000 on a heavily loaded
machine:

| Operation | CPU per move |
|---|---|
| Read directly, on new connections | 11.8 to 13.1 ms |
| Read through the own relay | 1.6 to 2.1 ms |
| Write through the own relay | 6.2 to 8.0 ms |

A write costs one request from the device, three between relays, three signature checks
and three transactions. The guess was that the signature checks would dominate. They were
6% of the profile; the log writer with its fsync was 21%, and system calls in all 23%. The
benchmark runs one move at a time, so each write pays a whole fsync, which it shares with
other work on a busy relay. Delaying record writes to share more was not tried.

The choice also hides the device's IP address from record relays, and makes the lookup
proxy the same request as a write.

On a local network each relay suggests a fixed six others instead of all. Movers to one
relay then share six peerings, and their writes share commits.

## Authenticating the relay

The first version sent a token and let the receiver fetch the token's digest from the
sender's domain, because public authorities no longer issue client certificates (commit
ddb5dde). It cost a second connection per pair and restart, and let anyone trigger an
outbound request. Federation then needed the same thing, and its mutual TLS, which accepts
the server certificate in the client role, replaced the token.

## The write condition

`if_sequence` is not signed. Signing it would need one signature per copy, because the
copies' sequence numbers differ, and would not stop a relay from replaying a record onto
another copy. Such a replay can only raise the sequence number, and devices merge and
repair what it overwrote. The condition is optional: for a locator, whose sequence number
is its version, "the greater wins" saves the read.

## Watching

A sibling has to learn of a change within 5 s. Polling at that rate would be 17,280
requests per device and day. A long poll of 4 minutes is 360, and answers at the commit.
