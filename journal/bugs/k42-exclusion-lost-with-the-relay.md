# A block or deletion was lost with the relay, and the contact got the new address

**Found by** an independent tester (a model), on real processes. One device blocked or deleted a contact, the relay died before a second
device had fetched that, and the second device moved.

**Cause.** Blocks entered the account record only after the first change of the list, and deletions never. Until then the only copy
outside the first device was a mail on the relay that died.

**Fix.** Both are in the account state whenever the account has a record, and `contact block` and `contact delete` write it. Like a block,
a deletion in the record decides only who gets an update; the chat is erased by the sibling's mail. It does not apply to a contact whom
either device has seen since.

An independent tester (a model) showed that this first version left out a contact whom a restored profile listed, even after a message to them:
writing renews a sighting only once a day. A deletion now also ends with a later message, and does not apply to a device that was created after it.

**Tests.** `TestExclusionSurvivesTheDeathOfTheRelay`, `TestDeletionInTheAccountRecordEndsWithAMessageOrANewDevice`.

**Cost.** The optional field `deletions`, and one write of the account record per block or deletion.

## Two related leads, by reading

- A device of dcdf494 drops `blocks`, `deletions` and the summary's tags when it writes the record. It writes only when the record lacks
  something of its own, and each newer device restores the fields at its next merge. A second record would protect the time in between, but
  not against the older device itself, which reads neither.
- `Skip` is cut at about 25,000 tags. Excluded contacts are never uploaded, so the cut matters only for one who is excluded during
  the hold, in an address book with more excluded addresses than that. The state then stays `saved`.
