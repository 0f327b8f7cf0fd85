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
checksum, which is one more reason to write it. The current filter was not run.
