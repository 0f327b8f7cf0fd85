# Downloading a large mail once

## Problem

A sender writes to every address of a user, so with a second address by default each file was downloaded twice.
Skipping a copy is dangerous: if one relay can make the device believe that it has a mail, it can suppress the copy
on the other relay, which is the reason for having two.

## Options

| A copy is recognized by | Why not |
|---|---|
| The outer `Message-ID` or the delivery ID | Any relay on the way can put it on other mail |
| A digest of the body that the relay computes | Sound, but a stock relay offers none, and the relay reads each large mail twice |
| Its first bytes, once any mail with those was downloaded | A relay serves the true start with a damaged end |
| Its first bytes, once a mail with those had a valid signature | Two attacks remain; see below |
| The same, with the content type and the announced signer | Chosen |

The two attacks were found by reading the parser, not by a test.

1. A relay copies the true start into the MIME preamble of a mail that it signs itself. So the digest covers the content type,
   and with it the boundary.
2. A group member who runs the relay knows the session key, keeps the start of the ciphertext, and signs other content.
   The parser ignored the one-pass signature packet, which lies in that start. A mail is now recorded only if its
   signature is by the key that this packet announces.

The digest covers 32 KiB of the body. A mail with over 16 KiB of key packets is not recorded, because its content might begin later.

## Concurrent fetches

Both relays announce a mail at the same moment, so the second fetch must wait for the first download. A relay that
sends slowly could thus hold up the other mailbox, and could send large mails itself to do so for ever. A limit per mail
would still slow that mailbox to the limit's rate. The limit is therefore 2 minutes for a whole fetch. Downloading one half from each relay
needs no wait, but the copies differ in their headers; it was not built.

## Result

Bytes that a device with two addresses read, on real processes, for one file of random bytes. One run of 8252bf8; two runs of the new code agreed to 30 bytes.

| File | `sync`, 8252bf8 | `sync`, 639eb3f3 | `run`, 8252bf8 | `run`, 639eb3f3 |
|---|---|---|---|---|
| 200 kB | 1.30 MB | 0.92 MB | 0.76 MB | 0.46 MB |
| 1 MB | 4.30 MB | 2.42 MB | 3.77 MB | 1.97 MB |
| 10 MB | 38.1 MB | 19.3 MB | 37.6 MB | 18.9 MB |

`sync` saves less on small files, because its listing already asks for the first 256 KiB of each mail. Each copy has 1.87 times the size
of the file, which is base64 inside armor.
