# K62: a mailbox stored one version twice

**Found by** independent testers (models) on real processes, by the virtual-time soak, and by `scenarios/faults`, seed 1.
26255ff had already fixed the redirect during an open attempt, which caused the repeats of the surge.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The contact's relay crashed before its reply, and stayed down for 20 minutes | The holder gave up its claim after 12 minutes, and the standby reconnected first | The report lists the unconfirmed tags. Another holder waits until they have been ready for 10 rounds. At first that began after the wait for the claim, and soak seed 336 was late. | `TestUnconfirmedUpdateIsNotRepeatedAfterALongOutage` |
| Without a lease, a `sync` during the outage of a contact's relay | The holder counted as overdue, and a second one knew nothing of it | Both claim and report on the record relays that there are; see [K61](k61-stopped-holder-without-lease.md) | `TestHoldersWithoutALeaseSendOneUpdate` |
| 13 of 24 contacts got two copies at a stock relay's rate limit | Postfix deferred some recipients, and the pipelined `BDAT` reached the others | A chunk waits for the replies to `RCPT`, and is abandoned after a deferral | `TestSubmitSendsNoContentIfARecipientIsDeferred`; rerun against Postfix |
| Seed 1: the new address was uploaded 75 seconds after the former one had been delivered | Inferred from the holder's row and the profiles: a sibling planned from a listing that was older than both | Such an upload is conditional on the holder's counts of recipients and leases | `TestNewAddressIsNotUploadedAfterTheFormerOneWasSentTo` |
| Soak seed 9202: an older version went to the former address | A device skipped only the former addresses that it saw in an upload | It skips all of a pending contact, and lifts the skip if the contact returns to one | `former-address-on-unreachable-holder.txt`, `TestContactWhoReturnsToASkippedAddressIsPending` |
| A block while the update was in flight, and a later unblock | The skip deleted the recipient before its attempt had an outcome | It stays, unlisted, until the outcome | `TestRecipientThatIsSkippedInFlightKeepsItsOutcome` |
| By reading: two short outages of the record relays forced a release | That wait ran on while no recipient was ready | A pause counts for at most 90 seconds | `TestTwoShortOutagesOfTheRecordRelaysForceNoRelease` |
| Seed 1, exempt: a lease repeated a forced release 6 minutes later | Inferred: with an attempt open, a holder wrote only if it could reach a majority | It writes wherever it can | `TestForcedReleaseRecordsItsDeliveriesWhileAnAttemptIsOpen` |

**Rejected.**

- Keeping the claim as long as an outcome is unknown. One dead relay would then delay every failover by 12 minutes.
- No failover while only a contact's relay is down. The holder cannot tell that from a partition of its own.
- Telling the holder which address replaces which. It would link a contact's addresses.
- Deduplication in the mailbox, which we did not build. The key packet is no key, because a later version can reuse it, and
  a key per contact links their addresses. A repeat after a takeover or a forced release therefore remains.

**Cost.** One more round trip for a chunk that a device submits itself. Five bytes of the release record per former address,
and a second write of that record if there are any. An unconfirmed update whose holder has died arrives up to 5 minutes later.
