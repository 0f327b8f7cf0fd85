# One malformed address dropped an update, or emptied a group

**Found by:** An independent tester (a model), on real processes.

**Symptom:** With the contact `john.doe.@` on a stock relay, Delta Chat on a Vostok relay lost its key update
for the whole chunk. In a group with that member, the client took all members for removed.

**Cause:** Submission refused the address at `RCPT`, where Delta Chat abandons the message. The client's
parser refused the whole `To` field, whose positions the group headers refer to.

**Fix:** Submission accepts the recipient, delivers to the others, and reports it in a notification. `To` is
read entry by entry if it fails as a whole.

**Remaining:** Such an address itself is still unreachable. Widening `address.Parse` was rejected for now:
relays of earlier releases parse the recipients of an upload with the narrow rule, so one such contact could
block a move.

**Tests:** `TestMalformedRecipientKeepsTheIndexesOfTheOthers`, and
`TestMemberWithAMalformedAddressAffectsNoOtherMember` against Delta Chat.

**Cost:** None.
