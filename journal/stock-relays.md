# Announcing from a stock relay

## Problem

A stock chatmail relay has no outbox, no forwarding and no record store. A user must
still be able to move onto one, and the announcement loop, which assumes a relay that
holds and amends, should not exist twice.

## Options

| Option | Result |
|---|---|
| Let the old Vostok relay hold the announcement | The loop does this by itself when the new relay has no API. It fails in the case that matters, a dead old relay, and shows the address book to the relay that the user is leaving. It remains as the failover. |
| Submit slices by SMTP | 5,000 messages at the stock limit of 60 a minute take 83 minutes, against a promise of 30. |
| Submit whole chunks at once, without a hold | Three changes in a burst make three sets. |
| **Hold on the device, then submit whole chunks** | One set, in 25 seconds for 25 chunks. The device must be online at the release. |

The device outbox answers the same four requests as a relay, so the loop needed only one
new fact: which device holds an announcement. To its siblings that announcement looks
like one on an unreachable relay, and the existing failover covers a lost device.

It is simpler than a relay's outbox. While it holds, it stores no chunks: the device has
the contacts, so it builds them at the release, and an amendment is a version and a time.
It also knows when its announcement is stale, and then does not release it.

## What failed

The tests run against Postfix and Dovecot. All of these passed with one device and
failed with two.

- **A sibling never learned of a move.** The account record cannot be written through a
  stock relay. The state now goes to the own addresses as mail. The first rule for that
  was "when no copy of the record is current", which missed the most common case: after a
  move from a stock relay to a Vostok relay the record is current, but on a relay that the
  sibling has never heard of. The rule is now "while any mailbox is on a stock relay".
- **Takeover opened an announcement without a holder.** A successful answer from the
  device's own outbox was recorded as proof that the relay has an outbox.
- **Takeover then stalled for ever.** A new announcement yields to a rival that is
  already held, which saves a set between relays. Here the rival was the device's own
  stale one, which is never released. The device now cancels it instead.

## The encryption filter

The tests apply the filter's rules as a pattern of their own. To check that reading, I
also ran chatmail's Python `check_encrypted` once, in its last version before the filter
was rewritten, on 128 messages: chunks of 1 to 200 and chat of 60 sizes, in both SEIPD
versions. It accepted all of them. It cuts the armor at the last `=`, so it depends on the
checksum, which is one more reason to write it.

## filtermail

filtermail 0.8.2, the current filter and the `/mxdeliv` of stock relays, was then run once
behind nginx with the stock `location` block. It was built with Debian's Rust libraries. Those
lack its DKIM and DNS libraries, so its signing, verification and certificate check were
switched off, and mail from it was signed beforehand. OpenDKIM covers signatures in the tests.

| Direction | Sent | Result |
|---|---|---|
| To its `/mxdeliv` | 61 chat messages of 1 byte to 24 kB, and updates for 1 and for 450 contacts | Accepted, and every contact decrypts its update |
| Through its submission filter | The same chat messages, and one update | Accepted |
| From its transport | Mail for 1 and for 1,000 recipients, and a bounce | Accepted |
| From its transport | Cleartext | Not delivered |
| To its `/mxdeliv` | Mail for 95 recipients; for 96 | Accepted; **HTTP 431** |

The last row was a fault that reading the source had not shown: the limit of 100 header
fields is a default of its HTTP library. Any chunk with 96 contacts on one stock relay would
have moved that relay to SMTP for 30 minutes, and stalled where port 25 is blocked. Requests
now name at most 85 recipients, and 1,000 passed.

## Forwarded updates

Delta Chat up to 2.71 applies an update only if the address in its Autocrypt header, inside
the encryption, equals `From`. A stock relay accepts a `From` only with that domain's
signature, and a slice has none. So an update that a drain forwarded there was ignored. This
hits Delta Chat users with an operator's forward; our client ignores the address.

| Option | Outcome |
|---|---|
| Sign every update and carry the key as gossip, whose address is not checked | Not built: every payload grows, and stops being a standard update |
| Let the forwarding relay ask the origin for a signature | Not built: the origin would sign for strangers |
| **The forwarded address defers a slice, and the origin repeats it as a signed message** | One signature, only for such addresses. The origin learns that the address is forwarded, but not where. |

The test with the real core and Postfix times out without the change. Slices that were stored
before the forward was set stay unsigned.

## Bounces

Accepting a stock relay's bounce as it is would put foreign cleartext into mailboxes, where
clients trust cleartext to come from their own relay. The relay verifies the signature, parses
the report, keeps the entries for the signer's own domain, and writes a new one.
