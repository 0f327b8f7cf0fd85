# DKIM: when to sign, and what to accept

## Problem

Stock relays need an RSA signature by the domain of `From`. A chunk goes to
dozens of destinations, and a drain forwards mail that others wrote.

`go test -bench DKIM -cpu 1 ./internal/relay/mailauth`, three runs on a shared
AMD EPYC machine:

| Message | Sign | Verify |
|---|---|---|
| 2.6 kB | 1.59 to 1.68 ms | 0.10 to 0.11 ms |
| 27 kB | 1.60 to 1.66 ms | 0.21 to 0.22 ms |

## When to sign

| Option | Consequence of the figures above |
|---|---|
| For each destination | 1.6 ms per SMTP transaction, seven times the receiver's verification |
| In the transaction that queues the message | Transactions run one at a time, so releasing 25 chunks stops all writes for 40 ms |
| At the first attempt, cached by message (chosen) | One signature per message; none for local mail |

The cache holds at most 32,768 signatures. After an eviction or a restart a
message is signed again with a new timestamp, so the deduplication key cannot be
a hash of the whole message. It covers `From`, `Message-ID` and the body.

## Forwarded mail

Accepting the forwarder's signature in place of the author's would let any domain
send mail with any `From`, including another relay's `keyupdate@`, and charge that
relay's quota. Stock relays would refuse such mail anyway. So mailboxes keep the
author's signature and a drain forwards the bytes unchanged. Mail between two
local users has no signature yet, and gets the right one when it first leaves.

The cost: a forward fails if the author's relay has removed its key from DNS. The
old relay keeps its copy for the whole drain and devices still fetch it there.

## Expired signatures

Stock relays set `x=` five days ahead, and a drain forwards for thirty. go-msgauth refuses such a signature
before it checks anything, and has no option for that. Removing the tag breaks the signature, which covers it.
So `verify.go` has the steps of RFC 6376 section 6.1. A property test signs with the library in every
canonicalization and with both key types, and requires that the result verifies and that changes do not.

Ignoring the expiry allows a replay after the receiver has forgotten the message. Our own signatures never had an
expiry, and the content is encrypted for its recipients, whose clients drop a repeat.

## Forwarding after a signature has lapsed

Stock relays refuse a signature after five days, and all relays one whose key is withdrawn. The drain now replaces the
outer `From` with `noreply@` and signs. Delta Chat 2.62 and Vostok show the author that is signed inside. It costs one
verification per forwarded chat message.
