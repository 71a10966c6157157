# Mutation testing

Of 16 deliberate mutations of the released coordinator and worker, 13 had failed no test. Tests written for those 13 say
little about other mistakes, so a model chose 20 more from the production code, before it read any test. They are plausible
mistakes that break safety or results, not a random sample.

**Thirteen of the 20 failed an existing test, and seven survived. All 36 now fail a test.**

## Method

Each mutated file was compiled alone, and placed first on the class path of the tests and of the nodes that they start. The
related test classes ran, unit tests first, until the first failure. Each test named below also passed without the mutation.
"Survived" means that 2 to 9 related classes detected nothing; the whole suite did not run for each mutation.

A 120 s limit for each test looked like a detection for mutations 9, 10 and 13. It was a large-cluster simulation on an
overloaded machine, which passed with mutation 9 under a longer limit, so those timeouts do not count. That simulation was not
finished for mutation 13, because its plans have no `Join` node.

## The 20 new mutations

| | Class | Mutation | Failing test | Survived at first |
|--:|---|---|---|---|
| 1 | `Rebase` | Keep the position delete digest after a rewrite moves the positions | `ValidationTest.reservationBlocksOnlyYoungerWritersOfItsRows` | |
| 2 | `Rebase` | Do not move a read's unchanged positions past a rewrite | `ValidationTest.refusesWhenRowThatMatchedUnchangedIsRemovedAfterCompaction` | |
| 3 | `Rebase` | `putIfAbsent` instead of a union of a rewrite's carried deletes | `FailureCasesTest.preservesDeletesAcrossCompaction` | |
| 4 | `Rebase` | Abort a running index build at `PURGED` instead of `REWRITTEN` | `PurgeTest.purgeLeavesNoKeyInSpanningIndexes` | |
| 5 | `Committer` | Report a full disk as an abort for a resubmitted commit too | `CommitSimulationTest.everyHistoryIsStrictlySerializable` | |
| 6 | `Transaction` | Keep `coveredByDeletes` on reads after `ROLLBACK TO SAVEPOINT` | `ValidationTest.refusesWhenRowThatRolledBackDeleteReadIsRemoved` | yes |
| 7 | `RequestCoalescer` | Complete a queued round without running it | `CommitSimulationTest.everyHistoryIsStrictlySerializable` | |
| 8 | `PredicateScanner` | `And` instead of `Or` in the filter of a shared scan | `WaitingWritersTest.writersThatValidateTogetherGetTheirOwnOutcomes` | |
| 9 | `TwoLevelExchange` | Use two levels for exchanges other than `HASH` | `ManyWorkersTest.gathersLargeOutputsOfAllWorkers` | yes |
| 10 | `TwoLevelExchange` | Number buckets by the column count instead of the row count | `SchedulerSimulationTest.returnsEveryRowOnceUnderFaults` | |
| 11 | `TaskRelay` | Merge retained outputs as if they were inline | `SchedulerSimulationTest.returnsEveryRowOnceOnLargeCluster` | |
| 12 | `QueryStateMachine` | Accept merged replies if any attempt runs, instead of all | `SchedulerRecoveryTest.overloadCreatesLittleWorkAndMovesNoShard` | |
| 13 | `SkewedPartitionSplitter` | Divide the probe side of a join that tracks build matches | `SkewedPartitionSplitterTest.dividesNoInputOfJoinThatTracksBuildMatches` | yes |
| 14 | `PushedPages` | Keep only the first page of a push | `ManyWorkersTest.exchangesInTwoLevelsWhileWorkersAreKilled` | |
| 15 | `CachedAggregation` | Use an entry that has later deletes than the snapshot | `ResultCacheTest.olderSnapshotUsesNoEntryWithLaterDeletes` | yes |
| 16 | `FileDirectory` | Derive a version from one with other stored vectors | `FileDirectoryTest.derivesNoVersionFromOneWithOtherStoredVectors` | yes |
| 17 | `ChangeLog` | Off by one in the version check of joined tables | `RollupCacheTest.joinsUseEntriesUntilTheJoinedTableChanges` | |
| 18 | `ChangeLog` | Accept a peer's message from before a purge | `ChangeLogTest.refusesPeerMessageFromBeforePurge` | yes |
| 19 | `DataCache` | Do not purge packed join tables | `PurgedCacheTest.purgeDropsResultsAndJoinTables` | |
| 20 | `CacheRegistry` | Report a missed purge only if all tables' purges were missed | `CacheRegistryTest.missedPurgeOfOneTableIsReportedAmongAppliedOnes` | yes |

One of eight commit mutations survived, two of six in scheduling, and four of six in caches. Three of those four need a
reader or a message whose version differs from the cache's.

## The 16 earlier mutations

The class is where the logic is today. The last column refers to the released code; none survived this run.

| | Class | Mutation | Failing test | Survived at first |
|--:|---|---|---|---|
| 21 | `CommitRouter` | Never mark a commit as resubmitted | `CommitSimulationTest.everyHistoryIsStrictlySerializable` | yes |
| 22 | `PredicateScanner` | Treat a predicate's data exception as no conflict | `WriteRaceTest.rowOnWhichPredicateFailsIsConflict` | yes |
| 23 | `ReadBarrier` | Accept peers' reports while the coordinator list changes | `ReadBarrierTest.refusesReportsOfOldListAfterChange` | yes |
| 24 | `WrittenRows` | Remove the row count check | `WrittenRowsTest.refusesCountsThatDisagree` | yes |
| 25 | `CommitService` | Skip `forgetHistory` in a purge | `PurgeTest.purgeLeavesNoTraceAndKeepsHistoryOfOtherTables` | yes |
| 26 | `RetryPolicy` | Remove the attempt limit | `SchedulerRecoveryTest.taskWithLocalInputStaysOnCoordinatorUntilAttemptLimit` | yes |
| 27 | `QueryStateMachine` | Never exclude a node that repeatedly loses input | `SchedulerRecoveryTest.movesConsumerOffWorkerThatCannotFetch` | yes |
| 28 | `HedgingPolicy` | Disable warm hedges, which replaced the 40 ms hedge | `SchedulerRecoveryTest.hedgesHidePausedWorker` | yes |
| 29 | `AttemptRegistry` | Never release abandoned attempts | `AttemptRegistryTest.releasesAttemptsOfCoordinatorThatDoesNotAnswer` | yes |
| 30 | `PageStore` | Ignore the checksum of spilled pages | `PageStoreTest.detectsCorruptSpilledPage` | yes |
| 31 | `FetchBudget` | Remove the bound on exchange fetches | `FetchBudgetTest.boundsReadAheadWithoutBlockingAwaitedFetch` | yes |
| 32 | `ResultStream` | Remove backpressure from a slow client | `ResultStreamTest.producerWaitsForSlowClient` | yes |
| 33 | `ProducerLosses` | Never fail a fetch from a lost producer | `ProducerLossesTest.failsPendingAndLaterFetchesOfLostNodeOnly` | yes |
| 34 | `HedgingPolicy` | Never return a scan to its holder | `TaskRecoveryTest.scanReturnsToOwnerThatIsBack` | |
| 35 | `HedgingPolicy` | Never move a scan from the coordinator to a worker | `TaskRecoveryTest.scanLeavesCoordinatorWhenWorkersReturn` | in one of two runs |
| 36 | `ReadPrediction` | Remove `scansSameFiles` | `LargeChangeTest.sourceRowThatCommitsBeforeReservationIsMatched` | |

Under mutations 34 and 35 the query waits for a read that the test has paused, so the test fails by its three-minute timeout.

## A purge raced with running tasks

`ByteBoundedCache` stored a load's value even if a purge had run during the load. So a query that had read a file before a
purge put it back into memory while `system.erasures` showed `purged`.

| Option | Result |
|---|---|
| Discard a load that overlaps a purge, as `DiskCache` does | Kept, but insufficient: a task also starts later loads from bytes that it holds, and stores join tables directly. `PurgeTest.queryThatReadFileBeforePurgeLeavesNothingInMemory` still found 748 cached bytes |
| Refuse every key that the last purge did not list as live | Not built: it would also refuse every later file |
| Delay the purge's reply until running tasks end | Not built: one long MERGE or open cursor would fail the purge |
| Repeat the purge when a task that overlapped it ends (`CacheRegistry.callTask`) | Kept: the test finds 0 bytes. It covers every cache that tasks fill |

Each repetition also evicts the node's partial results, and the files that are newer than the purge. That cost was not
measured; it occurs once for each task that was running during a purge.
