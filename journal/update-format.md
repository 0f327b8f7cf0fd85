# What an update contains

## Problem

The payload is sent and stored for every announcement and destination, and fetched
by every contact. A Delta Chat update for one contact has 3.7 kB. The goal was a
payload near 1,100 bytes that Delta Chat and GnuPG both read, and that a later change
can replace without touching the key packets.

## Which packets of the certificate

| Form, with one address | Bytes | Result with the Delta Chat core 2.62.0 |
|---|---|---|
| Whole certificate | 547 | Works |
| Without the User ID | 407 | Works |
| Primary key and direct key signature | 227 | **The list is applied, but chat breaks** |

The shortest form was the plan, because the core was known to accept it and to send
to the new address afterwards. An end-to-end test showed what looking at the envelope
had missed: our client could not decrypt the next message from that contact ("no key
packet for this identity"). The core evidently drops the stored subkey when the
incoming certificate has none. After a chat message with the whole certificate it
worked again, so only silent contacts would have been hit, and they are the ones that
updates exist for.

I had suspected the opposite failure: that the core keeps the subkeys of the first
certificate that it sees, so that a short form would spoil an unknown key for good.
The test for that passed with the short form. The guess was wrong, and the hazard was
in the case that I had thought safe.

Updates carry the middle form. Our own merge accumulates subkeys, so it accepts all
three.

## The rest of the plaintext

The core needs no inner `From`, `Date`, `Message-ID` or `Subject`, and accepts a report
with an empty second part. Without them, five addresses of 35 characters fit into
1,024 bytes, which gives one size for nearly all users: 1,095 bytes with SEIPD v2 and
1,068 with v1. A slice with its mail headers has 2,085 bytes; a chunk of 200 has
26,323.

Padding is spaces in the MIME epilogue. The OpenPGP padding packet is newer than
GnuPG 2.2, and stock relays refuse it outside the encryption. The library writes
partial packet lengths, so the payload is reframed with a definite length.

## Compression

The locator and the flags had since used up that room. One address took 1,012 to 1,103 bytes, so a second address, or one on a longer domain, gave a
payload of 1,351 bytes. The test missed that, because its certificate had no notations. DEFLATE undoes the base64: one address on typical domains
takes about 750 bytes, and five 860. The padded size is now 896, which makes 967 bytes with SEIPD v2. Delta Chat and GnuPG read it in the interoperability tests, and every
earlier release has the code for it.

The padding cannot be compressed with the rest, since the size of the result would then be unknown. It is a stored block of its own. An unfolded
`Autocrypt` field would save 30 bytes more, and was left out.

## Mixed SEIPD versions

Separate chunks for each version can cost one chunk more than ceil(N/200): one GnuPG
contact among 200 would make two. Using version 1 for everybody would give up AEAD
because of one contact. Instead the version 1 contacts go first, and others fill their
last chunk, so at most 199 contacts get the older format needlessly. The two versions
use different keys, derived from one, so that no AES key is used in both CFB and OCB.

## Two more faults that only the real programs showed

- The core displayed `above\n-- \nbelow` as `above`. Text is now escaped as the core
  escapes it.
- Our client refused GnuPG's signature. The certificate named no preferred hash, which
  means SHA-1 in OpenPGP. Three more bytes in the User ID's signature fixed it; updates
  do not carry that signature.
