# Telling users of a shutdown

## Problem

A closing relay has to reach every user, including those of Delta Chat, and their moves
should not all land on one relay.

## Delta Chat

The first version put a plain mail from `postmaster` into every mailbox. The test with
core 2.62.0 timed out: its log showed the header being fetched and the body never. The
core's source explains it: `force_encryption`, which is on by default, skips every mail
that is not `multipart/encrypted`. With the setting off, the same test passes.

| Channel | Outcome |
|---|---|
| Plain mail (kept) | Shown only with `force_encryption` off |
| Encrypted mail | The relay has no key: the core sends its Autocrypt header inside the encryption |
| IMAP `[ALERT]` | The core's source has no handling for it |
| IMAP METADATA `/shared/comment` | Appears only in the core's diagnostic information |
| Refusing a submission with the notice as its text | Fails a message that the user wanted to send |
| Dressing the mail up as a legacy handshake, which the core's filter exempts | Not tried: it would defeat a protection that the user has switched on |

A second reading of the source, up to 2.73, found no text that a server can make the app
show. No device message carries a server's text, quota names appear only on the connectivity
page, and the `appversions` metadata is cut to 16 characters for that very reason. From 2.70
the setting is gone, and plain mail is never shown.

What works is to get the user's key with their consent. The landing page carries a SecureJoin
invitation, and the relay answers as the inviter. With the real core and its default settings,
the notice then appears in a normal chat. Users who never subscribe still see nothing, and
closing that gap needs a channel in Delta Chat itself.

- The legacy handshake is simpler, but starts with a cleartext mail, which a relay refuses.
  Version 3 starts with a mail under a password from the link. The relay does not decrypt it:
  the answer is only its public key, and a sender could otherwise choose an expensive
  key derivation.
- The link's token is public, so a subscription is tied to the SMTP login. Taking the address
  from the certificate would let anyone replace another user's key.
- The relay becomes a contact, so the user's later updates name `postmaster`. A stock relay
  gives up a whole SMTP transaction at one refused recipient, which would have cost the user's
  other contacts here their update. Inbound SMTP accepts that recipient and drops it.

## Our client

It reads the same mail, not `/info`. Polling `/info` would cost every device a request at
intervals for years, and would lose the suggestions when the relay dies early. `move` does
ask `/info` first, for the latest list.

## The mailing

One transaction mails 256 accounts with one shared body and advances a cursor, so a crash
repeats nothing. 350,000 accounts took 14.4, 15.0 and 17.8 s on a loaded machine. Local
submissions during that time, each with a new TLS connection, had a p99 of 23 to 35 ms.

## Spreading the users

Picking the relay with the most room would send everyone to the same one, because all read
the same figure at about the same time. The pick is random in proportion to the free
accounts. The test draws 600 times between relays with room for 300 and for 100.

## The repair after 20 days

A stock relay deletes an unfetched update after 20 days. The old relay sees the late
message, but has no key packet for its sender, so the client answers. The answer is a
redirect with an identifier that all devices compute, which makes it happen once.

Two conditions were added to the plain rule. A sender who was not a contact before gets
nothing, or writing to an old address would reveal the new one. And a contact on a Vostok
relay gets nothing, because the update is still waiting there; the client finds that out by
a record read through its own relay, which shows its IP address to nobody.
