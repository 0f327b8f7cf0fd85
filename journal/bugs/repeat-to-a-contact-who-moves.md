# A contact who moved at the same time got an update twice

**Found by** `scenarios/faults`, seed 1, in about one run of ten, and by 400 generated schedules of four users who all move.

**Method.** Histories show only the two copies. We logged every listing, upload and lease through a build overlay, and read the
exempt repeats too, which have the same causes and are more frequent. `listTagsWithoutSuccessor`, our suspect, was in no trace.

## The race

A device uploaded a contact's new address to one holder while another sent to the former one. In each trace, the first holder had
read that delivery before it sent, but did not know that it concerned the same contact.

**Fix.** The upload names the former tags and their successors, and the holder discards the successors once all of the former
ones are delivered. It decides under the lease, so the timing of the device no longer matters. The device can therefore replace
an address until 30 seconds before the release; [3 minutes](k17-update-to-former-address.md) had cost reach.

**Tests.** `TestSuccessorsAreDiscardedOnceAllFormerAddressesAreDelivered`, `TestFailoverMakesNewAddressesConditional`,
`TestFailoverRepeatsNoUpdate`, `redirect-races-another-holder.txt`.

## Further causes in the traces

| Cause | Fix | Test |
|---|---|---|
| A failover's release record had a lower revision than that of the silent holder, which ignored its skips | The device remembers that revision, and reads the release record with the progress | `TestFailoverOutranksTheRevisionOfTheSilentHolder` |
| An overdue holder had used up its wait for the new addresses before they existed | The wait starts when it reads of them | `TestOverdueHolderWaitsForTheHolderOfTheSuccessors` |
| One holder listed the former relay as down, while another reached it | All holders of the address must list it | `redirect-races-another-holder.txt` |
| A contact kept one address, so their new one did not wait for the former one | It waits | `TestNewAddressBesideAKeptOneWaitsForTheFormerOne` |
| The listings were older than the fetch before the upload | The device lists again | `TestDeliveryDuringTheFetchOfANewAddressNeedsNoUpload` |
| A sibling got a contact's lists out of order, and never recorded the delivered address | An older list adds former addresses | `sibling-misses-intermediate-address.txt` |
| Two outages of a holder counted as one death, although it had answered between them | An answer ends the outage | `TestAnswerOfARelayEndsItsOutage` |
| A draining holder got only the hedge delay, so its deliveries seemed lost | It gets the full timeout before a reopening | `TestFailoverRepeatsNoUpdate` |
| A clock that was set back restarted the hold, once with a year, which the relay refused | No hold exceeds one that was listed | `TestClockThatIsSetBackRestartsNoHold` |
| On a clock that was ahead, an earlier loss seemed to follow the release | The device verifies its clock first | `TestClockThatIsAheadVoidsNoDeliveryAfterALoss` |
| An older version's reopened tag looked like a sibling's contact, and was uploaded as well | Only unknown addresses are inherited | `TestReopenedAddressIsUploadedOnceInTheNextVersion` |
| `budget`: a failover had a fresh session key, so two holders that divided the contacts sent two messages | It has [the key of the first upload](failover-divides-a-set.md), as a standby does | `TestFailoverRepeatsNoUpdate` |
| `reach`: a lookup ended just before `move` returned `queued`, and the device went offline | `move` reads the contacts again, and returns `saved` | `TestChangeIsNotQueuedIfAnAddressIsLearnedDuringItsUpload` |

## Rejected

- Deduplication in the mailbox. A key per contact links their addresses. A key per version lets a co-recipient's relay suppress the update.
- One condition per contact, or per former relay. It would be exact, but tell the holder which address replaces which.
- Skipping the former address first, or giving it to the second holder too. Both can miss the contact.

## What remains

- A condition fails if only some of its former addresses are delivered, and there is none if the device never saw the other holder's
  upload. Holders of `dcdf494` ignore it.
- A device reopens a delivery if the draining relay that made it for a sibling is unreachable: `repeat-while-failover-holder-is-silent.txt`.
  Waiting for that relay would delay the repair of a real loss.

**Cost.** The optional upload field `redirects`, and two fields in the holder's row. Three more record reads per listing of an unfinished
upload. A holder that takes over learns which addresses are new, as the first holder does.
