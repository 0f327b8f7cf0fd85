# The account record, the locator and lookups

## Problem

Two users who lose their relay together cannot reach each other by mail, and a device that
sleeps through a drain cannot learn the new relay by mail. Signed records on third parties
solve both. But a move has a budget of about 16 ms of relay CPU (400 deliveries at 25,000 per
CPU-second), and a TLS handshake costs far more than a delivery. The first plan was two records
on five relays, each read, written and read back: 30 requests and three more handshakes. The
options below were compared by counting requests, not by timing them.

## Fewer requests

| Decision | Effect on one move |
|---|---|
| No account record while the account has one device | None of its requests, for most users |
| No read-back. A compare-and-swap orders the merges on one copy, so the later device sees the earlier. | One request per copy instead of three |
| The write goes first, conditional on the last known sequence number; its conflict is the read | The same |
| All copies in one request, through the own relay | No handshake with a record relay |
| The locator's sequence number starts with the version | No read and no condition |
| The locator is only on the record relays | Three copies instead of five. A contact looks it up when the relays that they know have failed, and does not know the new one. |
| The first certificate is not written | A sign-up costs nothing, and every contact has that certificate |

One device therefore adds one request to a move. Several devices add three: for the change, for
the announcement with its offer, and for the result. The opening and the offer first took a round
each, which the model's traces showed; reading the address book before the opening joined them.

The same traces showed a device that re-read every copy each minute for a day, because a
cancellation on a dead relay was outstanding. Once the list is served, a retry reads no record.

## Redirects

| Option | Outcome |
|---|---|
| A new request that adds addresses to a released announcement | The relay has to keep the payload and a way to extend its bitmaps, and it fails if that relay is gone |
| One batch of redirects per lookup round | Siblings form different batches, so contacts get duplicates |
| One small announcement per contact, named by a hash (chosen) | The existing conflict drops a sibling's repetition, and any own relay can take it |

The cost is one request with two payloads per contact. It is
paid only when a relay has died. The relay's admission check scanned all states of an account,
which is quadratic in 5,000 redirects and would have evicted the main tombstone, so redirects
have a key range and a counter of their own.

Lookups wait until the announcement is served. Before that, a pending address may only be in a
long queue, and a flood would cause a lookup for every contact.

## The locator's key

Deriving the encryption key from the fingerprint needs no bytes in the certificate. It was
rejected because it makes retiring a locator useless: a former contact who also runs a record
relay could try the fingerprint on every record. The notation carries 16 random bytes instead.

Retiring is not automatic when a user has blocked someone. It would take the protection against
a common relay failure from everyone who has ever blocked a spammer.

## Outages across a clock step

In seed 1203891049 of `scenarios/faults`, a device with a wrong clock changed its record relays 23 minutes into the run. Replacement needs a week of failures, and the guard against a clock step compared the new offset with the stored one, which the announcement pass just before it had already corrected. Now every correction of a day or more discards the recorded failures, whichever loop makes it.

## Lookups that stopped

Fresh seeds of `scenarios/faults` showed two ways in which a contact who had also moved got
the update late.

- A second change, 5 minutes after a release, suspended all lookups until its own
  announcement was served. The contact was found after the deadline. The tracker now follows
  the last served announcement, and the held one takes the addresses that are found. A
  redirect during the hold would be faster, but it carries a list from the middle of the
  burst, and could be a third update for two bursts.
- In seed 545765716 a device whose clock was wrong for 10 minutes made one failed request for
  the undelivered addresses, and no other until the calendar jump. A release time from a clock
  72 hours behind does that: the backoff starts at its limit of 24 hours. A request that is
  more than an hour late now restarts the backoff.
