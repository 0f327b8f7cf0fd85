# Groups

## Problem

Groups have to work with Delta Chat, and have to keep working when members move.

## Membership

Delta Chat puts the sender's whole view in every message: a fingerprint and a timestamp per member.
Vostok uses those headers as they are, as last-writer-wins registers, so there is no second protocol.
The tests in `test/interop/group_test.go` run both directions against core 2.62.0.

Delta Chat omits the timestamps after 60 quiet days. The first decoder took "as many timestamps as
fingerprints" as their presence, which also holds when both headers are missing, and so ignored a removal
in such a message. A unit test found it.

## Are members contacts?

| Option | Outcome |
|---|---|
| No | Members would never get the user's updates, and would write to a dead address. |
| Yes, seen when added | One stranger could name 5,000 invented members in three messages, and push every real contact out of the user's next announcement. |
| Yes, but seen only once they write, or the user writes to the group | Chosen. |

A member who has never written, in a group to which the user has never written, gets no update. They
depend on the drain, on gossip and on the lookup.

## Gossip

Gossiping all members in every message costs each recipient a certificate's bytes and signature checks
per member. A device records per member the version that it last gossiped, and sends only what has
changed, or everything after a member was added. It records this when the relay has accepted the
message, so a crash repeats gossip and never skips it.
