# Tests were deleted without a named successor

**Found by** a review (a model) that compared test names with those of 7266670 and dcdf494. We read the old tests of the first table, and their
successors where they have the same name or are new. The second table is matched by name only.

| Old test | Successor |
|---|---|
| `TestModelCrashesCostNoSecondSet`, `…LostRequestsAndReplies`, `…WrongClocksCostNoSecondSet` | `TestGeneratedBurstsCostOneSet`, on the real system and with no exemption, but with 6 bursts per class instead of 1,000 |
| `TestModelAllFaults`, `…HangingRelays`, `…Standby`, `…LongCrashesCostASecondSetOnlyForALateChange` | The 600 `long`, `loss` and `replicated` seeds of CI's soak |
| `TestBudgetFourDevicesThreeChangesAndACrashAtEachPoint` | `TestFourDevicesThreeChangesAndACrashAtEachPointCostOneSet` |
| `TestEligibilityIgnoresAClockThatIsAhead…`, `TestDeviceRepairsAHold…`, `TestEndlessChanges…`, the lookup's tests of clocks | `TestNeitherClocksNorFurtherChangesPostponeTheRelease`, `TestClockThatWasAheadEndsNoChecks`, `stale-contact-and-clock-set-back.txt` |
| `TestDrainFollowsAChain…`, `TestDrainOnADeadRelay…` | `chain-of-moves.txt`, `TestDrainIsRequestedAgainOnlyIfItDiffers`, `TestUnansweredDrainEndsAfter30DaysOfRequests` |
| `TestDrainOfAnAddressThatAMergeBringsBackIsStopped`, `TestBudgetHoldsWhenOnlyASiblingKnowsThatAContactMoved`, `TestFaultyRelayNeitherHangsAPassNorSuppressesTheUpdate`, `TestFetchStopsAtConsumerError` | Had none. Ported under the same names. |
| `TestRepliesAreClassified` | `TestEachMailOfABatchHasItsOwnResult` |
| `TestLateWriterOnStockRelayGetsOneMoreUpdate` | `TestLateWriterGetsOneMoreUpdate`, which had lost the stranger on a stock relay and has it again |
| `TestCacheIsBoundedAndDropsWhatFailedTransactionTouched`, `TestPreloadEvictsNothing`, `TestPreloadSkipsWhatChangedAfterItsRead` | `TestCacheNeverReturnsAnOutdatedValue`, which asserted no bound, and the new `TestCacheIsBoundedAndPreloadEvictsNothing` |
| `TestCachesShareOneBudget`, `TestPausesStayWithinTheStockLimitBesideChat` | None: the shared budget and the pauses are gone |
| `TestOnlySustainedAllocationRaisesTargetOfLargeHeap` | That policy is gone; `TestHeadroomFollowsPointersAndAllocationRate` tests the new one |

| Old tests | Successor |
|---|---|
| `TestDeliveriesDuringPreload…` | The preload now ends before the first delivery; `TestDeliveriesBeyondTheMemoryAreNeitherLostNorMisaccepted` |
| `TestLostRepliesAndPowerLossStoreEachSliceOnce`, the queue's `TestFaultsLoseAndRepeatNothing` | `…StoreEachSliceOfVersion2Once`, `TestProgressMatchesTheDestinationsUnderFaults` |
| `TestReplacedCertificateFilesAreLoaded` | `TestOnlyAWorkingCertificateReplacesAWorkingOne` |
| `TestLookupsBackOffAndEnd`, `TestLookupsWaitForTheDelay…` | `TestLookupsStartAtOnceAndMeetTheDeadlineFor30Days`, `TestLookupsGoThroughTheOwnRelay` |
| Amendments, cancellations, the device's outbox, the queue's windows and the first checker | None: that code is gone |

The other deleted tests of 7266670, in the relay's store, admission and links, the client's store and the simulator, were not compared one by one.
