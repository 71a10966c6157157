# Review of the changed fault tests

A model that wrote none of these changes judged each from its commit. **Loosened** means that a test came to accept behavior that it was written
to reject, or lost a part of its load. **Corrected** means that the test demanded something that no promise does, or only followed an interface.
**Limit** means that the test never checked it.

## Up to the second release

| Test and change | Commit | Verdict | Now |
|---|---|---|---|
| History checker: each long UPDATE has its own text | 4a9fbfb7, eedae092 | Loosened: written to avoid a known false 55000 | Equal texts since b1b3cef2 |
| `IdempotencyTest`: a required refusal became a required success, and both the duplicate write and the false refusal were documented | 58d26e4f, d2d56015, 008048a2 | Loosened after a failed history run | A key outside its transaction ends the connection (`IdempotencyScopeTest`, `PgBouncerTest`) |
| `HistoryTest`: rate 40 to 5 | f9a3a26b | Loosened, for 2 cores and not after a failure | **Restored** |
| `HistoryTest`: the isolated coordinator keeps its workers | bb88df87 | Corrected: no node that it reached had the data. But full isolation left CI | **Both run.** The isolated one must refuse fresh reads |
| `HistoryTest`: read gaps of 90 s; no clock jump or power loss | bb88df87 | Limit | `LongHistoryTest` checks 5 s. The other two need separate machines |
| History checker: 080xx, 53xxx, 58030 and 72000 are accepted at any time | bb88df87 | Limit. The checker does not know the faults, so only P7 bounds a false refusal | **All but 080xx need [a cause](history-checker.md#causes-of-failures),** outside `mixed` |
| History checker: TCP keep-alives | 2b176892 | Corrected: they end only a connection whose peer has restarted | |
| History checker: a tenth of the ingest of `mixed` | 2b176892, 83bd167c | Loosened after the oracle did not finish. The separate table checks no dashboard over new rows | **Restored** |
| History checker: errors on close are ignored | 78ff83d1 | Corrected: the call's outcome is already decided | |
| History checker: the store is listed last | d85793eb | Corrected: it restores the earlier order, and an orphan outlasts any wait | |
| `EvolutionWorkload`: the audit casts its sum | 18d4b7d7 | Loosened after 426 failures. One 0A000 is PostgreSQL's behavior, but the cast also hid the bug, a connection that fails forever | **The cast is gone,** and the type changes in every cycle. A retry on that connection must succeed |
| Oracle: retracts a guess; later verifies the reported order | f98bec06, 410e8185 | Corrected: each verdict is a full check under one order, and the second is stricter. Averages to three decimals and the time of a resolved write are limits | |
| `ClusterUnderLoadTest`: the MERGE that loses a worker needs `wharf.rows` | 09484630 | Loosened: it left CI when it gained its precondition | **In CI.** A kill must also cause a retry |
| `ClusterUnderLoadTest`: the kills under `mixed` need `wharf.seconds` | a9a2232e | Limit | **In CI,** at 10 queries/s. Its limits on rates and latency still need that property |
| `ClusterUnderLoadTest`: the MERGE must run at the signal, not at the exit | ab883d76 | Corrected: SIGKILL acts at the signal | |
| `ClusterUnderLoadTest`: no write rate for a killed coordinator | 545d1ce2, bf07e2f2 | Loosened, then corrected: the driver never resends a write, so the rate is required where no connection is lost | |
| `IcebergTest`: PyIceberg and Spark need properties; apache/parquet-testing needs a copy | | Limit | **PyIceberg is in CI.** The other two are not |
| `ManyWorkersTest`: a fatal task kills three of 40 workers, not two | 777a0adf, 123077a0 | Corrected: the policy changed on purpose, the count is still exact, and `SchedulerRecoveryTest` has both limits | |
| `SchedulerSimulationTest`: three seeds on 300 workers | 39fca76c | Corrected: the first seed must still pass. Only the required `RelayMerge` event can come from another | |
| Simulation: 1 of 400 seeds catches a planted bug in a change of the coordinator list | | Limit | `ReadBarrierTest` has fixed interleavings |
| Overload: the idle limit was read as covering only canceled work | 626e7024 | The check was never changed, and failed. It was wrong: see below | **Same limits, on all tasks** |
| `OverloadTest`: 12 sessions, 20 s, 60 s to become idle, no rates, no check of large results | 159fc8bd | Limit | The 30-minute run checks the times. Large results stay unchecked |
| Overload generator: no recursions | 31a925b1 | Corrected then, and weaker since recursion exists | **Restored** |
| Overload generator: no `array_agg` with `OVER` | 31a925b1 | Corrected: it is a documented 0A000. Restoring it failed for that reason alone | |
| `PurgeTest`: cache files by object name, without compaction | 7f223483 | Corrected: nodes merge cache files, and a rewrite changes the objects that the test follows | |
| `RollupCacheTest`: each round repeats the usual query | 931d5302 | Corrected: it compares at least as many answers, and still requires hits | |
| `TableKeysTest`: a pause ignores earlier tables | | Corrected: it had paused another test's compaction | |
| `DifferentialTest`: skips two refusals, by their messages | 82b206d0, 69410392 | Corrected: both are documented 0A000 errors, and any other refusal is a difference | |
| `HistoryTest`: a restart of 30 s, and a `RejectedExecutionException` | | No test changed | Neither is explained on an idle machine. That step took 13 s at a load average near 100, and 58 s near 190 |

## After the second release

These are all changed or removed lines of tests and checkers from 05041ce6 to cd0866d2, and later changes to fault tests.

| Test and change | Verdict |
|---|---|
| `ListWorkload`, `RecordingSession`, `AccessTest`, `ReleasedStoreTest`, and most of `IdempotencyTest` and `TransactionTest`: the key is set inside its transaction | Corrected: the faults and the required rows are the same. A COPY with other rows is now refused at its COMMIT |
| `LongUpdateWorkload`: equal texts. `Scenarios`: no reconnection after a failed MERGE | Stricter |
| `IdempotencyTest`: the cases of a pool that separates a key from its write, of a resent script, and of a COMMIT that sets the next key are removed | Corrected: each set a key in a way that is now refused |
| `TransactionTest`: a keyless write after a failed keyed one succeeds, instead of 55000 | Corrected: the key ends with its transaction. The write must be applied once |
| `IdempotencyTest`: the remainder of a resent batch, now in `ExtendedProtocolTest` | **Narrower, as is the promise:** only a remainder that has already arrived is refused. One that is sent after the retry's result is applied again. The wider rule [refused other clients of a pool](bugs/pool-inherits-repeated-batch.md) |
| `IdempotencyTest`: that remainder, when the retry overlaps the first commit | Lost in the move. **Restored** in `ExtendedProtocolTest` |
| `PgBouncerTest`: psycopg 3 reads the FATAL error (a2f878e7) | Corrected: the message, the refused next write and the other client's rows are still required. A user of psycopg2 behind PgBouncer sees only a closed connection |
| `ChangeEncodingTest`: three changes are removed | Corrected: nothing writes them, and `ReleasedStoreTest` replays a store that has announcements |
| `GuidesTest`: also beside other writers, with a key for each run | Stricter |
| `HistoryTest`: the isolated coordinator's query needs no worker. `ClusterUnderLoadTest`: a commit after each kill | Stricter |
| `MixedWorkload`: the full ingest rate. `LargeStatementGenerator`: recursions. `PlantedHistoryTest`: a sixth column | Stricter, stricter, and as strict |
| Six reproductions that stop at the refusal of a separate SET are now `key_outside_transaction.py` and `parameter_differences.py` | As strict under the new rule. Both fail on 05041ce6, the first already at the missing refusal |
| `ChangeEncodingTest`: a definition has one more field. `IncrementalMaintenanceTest`: a commit on each day of its gap | As strict |
| `conversions.sql`: five refusals of tiny terms became cases of `magnified_term_loses_digits.py` | **Narrower, as is the fix,** whose wider rule refused ordinary queries. Accepted as a known issue |
| `ForeignParquetTest`, `InProcessCluster`, `FakeSession`, `IdempotencyKeyStateTest`, `ValidationTest`, `Simulation` | Only fixtures and constructors changed |

## The idle check

The promise is that workers are idle within 2 s of the last cancellation. In a run of 180 s at a load average near 190, the statements' tasks ended after 0.8 s,
and the last task after 5.0 s. In between, about 270 rewrites committed: compaction was catching up on acknowledged writes. An engine could pass that only by delaying
compaction, so the check was wrong.

Ignoring system tasks would have been weaker, since validation and the rollup cache run as such for a statement. The scenario instead ends compaction before the last cancellation, while
the large statements still run. The three checks and their limits are unchanged. It no longer shows a cancellation beside a running rewrite at the very end; those of the 30 minutes before still meet rewrites.

## Runs after the review

These are all the runs of `LongHistoryTest` and of the changed `bench overload` so far. Other work shared the 32 cores. None had a wrong answer, a lost row or an orphan.

| Run | Load average | Result |
|---|---|---|
| History, 420 s, 4 workers, nodes without a warm-up | 130 to 310 | **Failed:** 6 reports of P7. After a kill of all nodes, the first reads took 12 to 14 s. The test now uses the default warm-up |
| History, 720 s, 8 workers, 16 faults | 75 to 290 | **Failed:** 1 report of P7. At a load average near 290, a coordinator's first fresh read ended 10 s after its pause of 40 s |
| History, 200 s, with the first five of those faults, that pause among them | 55 to 80 | Passed |
| History, 1,800 s, 8 workers, 41 faults, at c2cd8b89, on 12 cores at a raised priority | 100 to 190, with up to 20% of the CPU time taken by the host | **Failed:** 2 reports of P7. One fresh read ended 5.7 s after a partition of 40 s. The other waited over 8 s for the coordinator, half a minute after a kill of all nodes. A query of `system.nodes` took 0.2 to 1.6 s at both times. 5,162 writes, 1,023 unknown outcomes and 14,899 `mixed` answers had no violation |
| History, 1,800 s, 8 workers, 59 faults, at cf2eb97d, on 16 cores that nothing else used | 60 to 120, mostly on the other cores | Passed. A run at bc9fc91b was stopped after 7 minutes, without a verdict, for another fix |
| Overload, 180 s | 190 to 310 | Idle after 0.4 s. **Failed:** load shedding refused 34 dashboard queries |
| Overload, 1,800 s, at d7c65077, on 8 cores at a raised priority | 55 to 80 | Passed |
| Overload, 600 s | 75 to 290 | Idle after 1.0 s, and no read failed. **Failed:** one INSERT got 53100 when the shared disk was full |

`mixed` at `standard` scale also passed, at 02374c69: none of 14,559 answers was wrong, and no statement failed.

The passing run had both its own cores and [a faster catch-up](bugs/slow-catch-up.md), so it does not show which of them ended the P7 reports.

## After the fourth release

This is a second model-run reading, of every changed or removed line of an existing test or checker from f031c429 to df8d447e.

| Test and change | Verdict |
|---|---|
| `UpsertTest`: the transaction that runs again has an INSERT instead of a DELETE | **Narrower, as is the promise:** a second run hid the DELETE's conflict. `SecondRunTest` requires 40001 for it, and the other session's row |
| `UpsertTest`: 40001 instead of 42703 after a concurrent RENAME | Corrected: the 42703 came from binding the text again. The table must still be empty |
| `RequiredStatements`: INSERT ... SELECT from a possible member into a non-member may be refused | **Narrower, as is the promise,** with an upgrade step. The model is stricter: a target that commits must be a member |
| `ReplacedTableHistoryTest`: a RESTORE is refused beside the former key column | Corrected: the restored row would have escaped every ERASE. It must succeed after the column is dropped, and the erased row must stay absent |
| `RestoreAccountingTest`: two accepted restores drop a table whose rows did not reach the erased one | Corrected: the former inputs are now successors, whose erasures [a restore refuses](../docs/backup.md#successors-of-a-table). The refusal of a branch has two more sources |
| `RowSecurityTest`: a notice about the policy instead of none | As strict: the whole reason is fixed text, and the hidden row's error is forbidden |
| `PurgeDerivedDataTest`: another table's INSERT loses its literal | Stricter for the erased value. Other literals are no longer required to survive a purge |
| `DurableHistoryTest`: one more GRANT | As strict: the expected records are the same |
| `LostTailMaintenanceTest`: one case deletes the tail marker | As strict: the summary alone must still reveal the loss, and a new case covers the marker |
| `predecessor_names_are_ambiguous.py`: `VACUUM DROPPED` may follow a `residual` state | Corrected: the bug was a `purged` state beside the copy, which still fails. No file may keep the key at the end |
| `changed_file_is_not_recognized.py`: only the rewritten file remains | As strict: `ChangedFilesTest` requires the refusal of the overwritten one |
| `StoreServerTest`: a raw client checks the limit of 1,000 keys. The simulated store also puts errors in 200 replies, and enforces more of S3's limits | Stricter |
| `S3ObjectStoreTest` ignores the new `versionTag`. `ChangeEncodingTest` and `FormatUpgradeTest` have the new field and format | As strict |
| History checker: `ContentionWorkload`, and four more required mechanisms. `SequenceTest`: undo sequences | Stricter |
| `TransactionTest`, `LostCoordinatorsTest`: a coordinator that is cut off serves past versions only in `last_known` mode | **Narrower, as is P7,** since those reads could return erased rows. The refusal and the rows are both required. The history checker already probed in that mode |
| `ErasedCursorTest` is removed | Its fix was undone, and `cursor_returns_erased_rows.py` is expected to fail |
| `inexact-comparisons.sql`: a quotient need not equal its copy in a plain `numeric` column under EXCEPT and DISTINCT | **Loosened:** both removed assertions had PostgreSQL's answers. The rounding of such a column is a known issue |
| `TestCluster` keeps only its last 48 port reservations. Other changes move helpers, follow constructors or add cases | No assertion changed |

Three changes from before that release had no second reading:

| Test and change | Commit | Verdict | Now |
|---|---|---|---|
| `predecessor_names_are_ambiguous.py`: the history of an unrelated dropped table may be hidden | 634f2b6c | Narrower, as is the documented rule: names do not tell that table from a copy. But any error counted as hidden | **Only 72000 or no row counts.** The row must still be readable with `wharf.ignore_erasures` |
| `CombinationTest`: file loads no longer rename the erase key | 68457ce5 | Loosened for a fault of the model | Restored: only Wharf runs that rename |
| History checker: any 55000 of `VACUUM DROPPED` is ignored, and any table's purge counts | 930e5329 | The refusal beside an older reservation is intended. Accepting every 55000 and every table is loosened | Restored: only that refusal, and only a purge of `history_orders` |

A last change was read separately:

| Test and change | Commit | Verdict | Now |
|---|---|---|---|
| `RestoreSequenceTest`: a key that a table loses to the domain's earlier erasures counts as a later erasure | 5759dd7d | Corrected: seed 19 required a restore that revived a customer. A refusal is now allowed in those steps, also after a rebuild by a join with a member, and a success must omit the key | Kept |

Three more changes of that release were read after its last test run:

| Test and change | Verdict |
|---|---|
| `Mechanism` has four more mechanisms | Stricter |
| `vacuum_needs_free_space.py` shares `_full_store.py`, whose quota no longer counts `.temporary` files | The assertions are the same |
| `expected.tsv` | Expected failures were only removed or narrowed, or are of new scripts |

## The work on many workers

This is a second model-run reading, of every changed or removed line of an existing test, checker, simulator or benchmark driver from e702b01c to 7a81f0c5. No test was run for it.

| Test and change | Verdict |
|---|---|
| `SkippedJoinInputTest`: the fixture creates `skewed` | Broken: `skipsInputOfRepeatedQuery` creates a table of that name too, and so could not reach its assertion. **Restored** by 0eedb558, which renames only the new table |
| `changed_file_is_not_recognized.py`: ADD FILES may fail with 55000, and is then repeated with `'skip'` | Follows the new refusal, and requires the same rows. Its control was loosened to accept that refusal without a rewritten file, and is **restored** |
| `InferredColumnsTest`: the refused INSERT has `date_trunc('day', v)` instead of `v` | Follows a wider promise: a new case requires the former statement to store both values exactly |
| `PurgeTest`: files in `statements-` need not belong to a clean object | Follows the new spool of the query history. They are searched for the erased values, like those in `audit-` |
| `ArchitectureTest`: `CpuAccounts` and `IndexPrefetcher` may have caches that no purge reaches, and `TaskService` may not | As strict: they hold only CPU times and counts of probes |
| Benchmark `Session`: keepalive, a socket timeout of 60 s and progress notices | Stricter: silence is now an error. `RecordingSession` turns the notices off, and keeps its 30 s |
| `ShardedStore`, `ShardRouter`: listings and deletions ask all shards concurrently, and listings start at any server | Corrected: a real store lists in one round trip. No latency or request limit changed. But [VACUUM times](bugs/simulated-store-lists-on-one-server.md) from before and after do not compare |
| `RestoreLineageTest`: one more table in the fixture | As strict: a refusal must still name `raw` |
| `ThreadPriorityTest` checks the collector, and `LostTailMaintenanceTest` the lost sequence | Stricter |
| `expected.tsv`: nine expected failures now pass, and three are new | Stricter. The new ones are the remaining cases of three fixes, and the README names each |
| `RewrittenFilesTest`, itself new: `'skip'` of a compacted file no longer follows an UPDATE | **Narrower, as is the promise:** [it needs proof](bugs/guess-skips-new-rows.md). Another case requires the refusal, and then `'exclude'` |
| `DeadlineOrderTest`, itself new: other CPU times, and a long scan no longer precedes much newer statements | Follows [a changed policy](deadline-order.md#design). The orders are still exact |
| `CombinationTest` is unchanged, but varies six more fast paths | Wider, and each new path must run. In about two thirds of the seeds, divided exchange outputs are now fetched instead of returned in replies |
| `ManyWorkersTest` and `FewBytesTest` are unchanged, on 40 workers | As strict: the files that they aggregate repeatedly are too small for bucket slices, so those queries still shuffle |
| The history checker is unchanged | Limit: `Mechanism` requires none of the new paths, and the runs in CI have too few workers for slices, range exchanges or the peer cache |
| All other files only add cases, follow signatures, move shared code or change a comment | No assertion changed |

## The fixes after the work on many workers

This is a second model-run reading, of every changed or removed line of an existing test, checker, simulation or reproduction from f9218009 to 2ad58f0a. No test was run for it.
No fault test's limits, timing or seeds were loosened. These changes alter what a test requires, or its load:

| Test and change | Verdict |
|---|---|
| `ErasedCursorTest`: two cursors that are open across a rebuild and an ERASE get 72000 instead of the remaining rows | **Narrower, as is the promise:** omitting rows by key [returned erased ones](bugs/cursor-misses-erasures-beside-rebuild.md). A rebuild alone must still end no cursor, and ten new sequences must fail |
| `CatalogValidationTest`: the sample fills an existing table instead of a new one | **Narrower, as is P4:** [a copy into a new table](source-reads.md) no longer conflicts. The same 40001 and rows are required |
| `RestoreLineageTest`: an accepted restore erases a key that the dropped table lacks | **Narrower, as is the promise:** the former input has the log of [a reload that revived a customer](bugs/restore-misses-renamed-key.md), and is now refused |
| `RestoreLineageTest`: a refused restore first deletes the customer from the rebuilt table | Corrected: without that, the source still has the row, so nothing is revived |
| `VersionedStorePurgeTest`: a purge must keep the noncurrent versions of another table's live files, instead of its expired ones | **Narrower, as is the promise:** those [may be rolled-back copies](bugs/versioned-bucket-keeps-rolled-back-copy.md), whose deletion a new case requires |
| `CatalogLimitsTest`: one owner's excess of dropped tables no longer refuses another owner | **Narrower, as is the bound on memory,** by [one owner's live tables](bugs/temporary-tables-block-other-users.md). That owner, and two owners beyond the limit, must still be refused |
| `EraseDomainTest`, `KeyCopyTest`: the copies that stay outside a domain have a remainder, a count or `erase_domain = ''` instead of a computed key | Follows [a new refusal](bugs/computed-copy-stays-outside-domain.md), which eleven new cases require. The notices and rows are the same |
| `DomainErasure`, `TableSwap`: `CombinationTest` sets `erase_domain = ''` on the tables that are no members | Follows that refusal, and allows no further error. Limit: no seed now writes a member's values to an undecided table. The new copy must still join by itself |
| `ResponsibleRoleTest`: both guesses of a hidden value commit, instead of both getting 40001 | Stricter: the outcome must still not depend on the guess. The target now exists beforehand, so its reads are still validated |
| `PurgeTest`, `ObstructedPurgeTest`: in three cases, a killed worker gives `residual` instead of 58030 | As strict: the fault is the same, the batch must not be `purged`, and it must complete after the restart. A new case keeps the 58030 |
| `PurgeTest`, `PurgeProofTest`: two cases fail the eviction through the store, with a new method of `InProcessCluster`, instead of killing a worker | Corrected: they need a failed attempt, which a lost worker no longer causes. Their assertions are the same |
| `PurgeTest`: an original is deleted instead of moved. Its search for erased values is now `StoredValues` | Corrected: `purged` beside the moved file was [the bug](bugs/moved-original-counts-as-deleted.md). The search has the same encodings |
| `BackupTest`: the injected failure also hits the conditional write of entry 0 | As strict: the restore now finishes with that write |
| `DeadlineOrderTest`: 56957ec4 removes the case that 7b6130c1 had added | Corrected: it required the order that [delayed small aggregations](bugs/aggregate-waits-behind-lookups.md). The file is as before both commits. Only a manual script shows that bug |
| History checker: `HistoryRun`, `Recorder`, `RecordingSession`, `ListWorkload`, `TransferWorkload`, `DomainWorkload` and `AvailabilityWorkload` record what `CauseChecker` needs | Stricter, with the same statements and rates. `PlantedHistoryTest` has the new cases |
| History checker: `BucketWorkload` has more buckets beyond eight workers, and `MaintenanceWorkload` reads all pages of a listing | Unchanged up to eight workers, and stricter |
| History checker: `ContentionWorkload`, `ShardOptions`, `Scenarios` and `HistoryTest` can upload the rewritten file | As strict: without `--upload` nothing changes, and with it the object is rewritten too |
| Overload: `LargeStatementGenerator`, `LargeStatementSession` and `Options` have 22 kinds instead of 13 | Wider. Each former kind is drawn less often, and a seed gives another sequence. `--large-kinds` selects the former ones |
| Overload: `OverloadRun` drops the sessions' materialized views before the last cancellation | Limit of that new kind, for [the same reason as compaction](#the-idle-check). The checks and their limits are unchanged |
| `SimulatedCluster`, `SimulatedTaskService`, `PlanGenerator`, `Row`, `SpooledResultSimulationTest`: a write with returned rows | Stricter: one more invariant and scenario. The former scenario keeps its 400 seeds and required events |
| `DrainTest`: the drain must wait for an idle client only if its result has no spool | Corrected: waiting beside a spool was [the bug](bugs/idle-cursor-blocks-drain.md). The former assertions run with `wharf.result_spool_limit = 0`, and both cases must return every row |
| `SlowValidationTest`, itself new: its interceptor runs one insert at a time | As strict: the delay of each read and the assertions are the same |
| `SourceReadTest`, itself new: a long copy must also block an ALTER. `HeapBudgetTest` also checks heaps below 4 GiB. `wide_plans_crash_coordinator.py` has one more query | Stricter |
| `RestoreColumnLineageTest`, itself new: one accepted restore was changed, and then removed. `restore_refuses_unrelated_id_column.py`, also new, is expected to fail instead of passing | **Narrower, as is the fix,** which was partly undone because it revived customers. Three new cases require those refusals. [The needless refusal](bugs/restore-refuses-unrelated-id-column.md) is a known issue again, and its script is unchanged |
| `expected.tsv`: 14 expected failures now pass | Stricter. Each new expected failure is a new script, and has a line in the README |
| `paused_committer_blocks_reads.py` shares `_paused_committer.py` | As strict: the same pause, 50 reads and timeout, and it must now pass |
| `changed_file_is_not_recognized.py`: the control fails at a refusal | The restoration that the preceding section names |

The other files keep every assertion:

| Change | Files |
|---|---|
| New cases, and their fixtures | `AccessTest`, `AdoptedColumnsTest`, `AdoptedLocationsTest`, `BucketSliceTest`, `CompilerWarmUpTest`, `DistinctCountTest`, `ExtendedProtocolTest`, `FileFunctionTest`, `FullStoreTest`, `IcebergTest`, `IdempotencyReplayTest`, `IncrementalMaintenanceTest`, `LargeResultRecoveryTest`, `MaterializedViewTest`, `PurgeDerivedDataTest`, `RewrittenFilesTest`, `RpcNodeTest`, `S3ObjectStoreTest`, `SecondRunTest`, `SequenceRunner`, `SequenceTest`, `SpanningIndexTest`, `StoreCommandsTest`, `TableLineageTest`, `Violation`, `Warehouse`, `implicit-order.sql` |
| New signatures, and in some also new cases | `CatchUpTest`, `ChangeEncodingTest`, `CommitRouterTest`, `CommitServiceTest`, `ForeignObjectsTest`, `PostgresResultsTest`, `PublicationsTest`, `RemoteAppendTest`, `ReservationTest`, `ReservationWaitersTest`, `SimulatedClient`, `SimulatedCoordinator`, `SurvivingObjectsTest`, `VacuumNoticeTest`, `ValidationTest` |
| A docstring, or an extracted function | `audit_record_takes_space_of_vacuum.py`, `idle_cursor_blocks_drain.py`, `restore_matches_columns_by_name.py`, `vacuum_needs_free_space.py`, `compare.py` |

Three long runs of this period **failed,** and no check was changed for them: [the history checker on 100 workers](bugs/open-purges-saturate-listings.md), [`LongHistoryTest`](history-checker.md#causes-of-failures) and
[30 minutes of overload](overload.md#views-catalogs-files-and-grants). The overload run that passed afterward was shorter and had more cores, so it does not show that those failures are fixed.

These earlier changes had no verdict by name:

| Test and change | Commit | Verdict |
|---|---|---|
| `DomainWorkload`: only the refusal beside an older reservation is ignored, and only a purge of `history_orders` counts | aa53e866 | Stricter: it undoes what 930e5329 had loosened |
| `FileLoad`: Wharf renames the erase key around a load again | aa53e866 | Stricter: it undoes what 68457ce5 had loosened. The model skips both renames, which cancel out, and the random draws are the same |
| `coordinator_outlives_rollback.py`, `empty_input_not_noticed.py` | eb2f2d6f, f0d802a9 | Only their docstrings changed |
| `KeepAliveSocketFactory` moves to the benchmark's driver | d3eab8b7 | Only its package changed |

## The last fixes

This is a second model-run reading, of every changed or removed line of an existing test, checker, harness or reproduction from 2ad58f0a to 4ce906c6. No test was run for it.
No fault test's limits, timing or seeds were loosened.

| Test and change | Verdict |
|---|---|
| `StoreAudit`: objects that were written or replaced during its VACUUM may need a further one | Corrected: [the promise](../docs/guarantees.md#objects-that-outlive-a-vacuum) omits the objects of concurrent compactions. 7aadbda2 had **loosened** it by ignoring them, and d267404d **restored** the exact comparison. Earlier garbage must still go in one VACUUM |
| `BackupTest`: its table has no automatic compaction | Corrected: a compaction between two backups removed the object that a case had damaged. The assertions and the injected failures are the same, and the case beside other statements runs its own OPTIMIZE |
| `BackupTest`: `verify` must find a flipped bit in a page's content, instead of at a fixed offset | Corrected: that offset could fall on a page header, which has no checksum. `ParquetCorruptionTest` requires that no flipped bit changes a row |
| `RewrittenFilesTest`: an accepted file repeats 4% of another instead of 10%, and the second of 40 overlapping files needs `'add'` | **Narrower, as is the promise,** with an upgrade step: those files [cannot be told from a compaction's output](bugs/partial-compaction-doubles-rows.md). The refusal and the final counts are required |
| `RestoreLineageTest`: six accepted restores must be refused | **Narrower, as is the promise:** such logs [revived customers](bugs/restore-revives-untraced-rows.md). The same rows are required with the option, and two new cases keep the acceptance for a target without loads |
| `RestoreColumnLineageTest`: three accepted rebuilds keep all their values, or are those of a model | **Narrower,** for the same reason. `RestoreLostRowsTest` requires the refusal of such losses. One case has a second key |
| `restore_refuses_unrelated_id_column.py`: the table is a model | Narrower: the refusal of the former table is now intended. It is still expected to fail |
| `pyiceberg_null_list_is_empty.py`: a refusal passes, and so do empty values with a header | Follows [the fix](bugs/pyiceberg-null-list.md), which is a refusal. No wrong row is accepted by default |
| `ManyPendingPurgesTest`: 1 to 40 listings, instead of 5 to 90 and 20 to 270 | Stricter. The lower bound only shows that the counter works |
| `ResponsibleRoleTest`: both guesses commit under EXISTS | Stricter: the outcome must still not depend on the guess, and a correlated count keeps the case in which both conflict |
| `BackupSequence`: no excused refusal, no skipped reload, and one more operation | Stricter. A seed gives another sequence |
| `AutomaticViewTest`: the view is also stored during the VACUUM, and no background job may complete that purge | Stricter for one completion. **Narrower** for two that overlap, which [can still delete the new chain](bugs/purge-deletes-new-view-chain.md). That costs a scan, and changes no answer |
| `implicit-order.sql`: the series of 2 billion values runs only on Wharf | As strict for Wharf: the query and its rows are the same |
| `BenchCommand`: the history checker opens no unused connection | As strict: no check used it, and only its closing failed |
| `rebuild_forgets_originals.py`: the originals are in a subdirectory | As strict: the search for copies then stays in the script's own directory |
| `expected.tsv`: 12 expected failures now pass | Stricter. Each new expected failure is a new script, and has a line in the README |
| Ports: both `TestCluster` classes, `InProcessCluster`, `ReproductionsTest`, `ClientPrograms`, `DirectoryServer`, `PostgresInstance`, `RpcNodeTest`, `CompilerWarmUpTest`, `StoreServerTest`, `S3ObjectStoreTest`, `test_analytics_clients.py`, `harness.py`, `_store_tools.py` and `_limits.py` | As strict: only [the choice of ports](bugs/minio-port-in-another-range.md) changed |
| New cases and their fixtures: `AdoptedColumnsTest`, `CopyTest`, `DistinctCountTest`, `DroppedCopyTest`, `FileFunctionTest`, `IndexingPolicyTest`, `LaterErasuresTest`, `ManifestPrefetchTest`, `PurgeProofTest`, `ReaderDefectsTest`, `RevokedPublicationTest`, `SessionTest`, `SlowPredicateTest`, `SourceReadTest`, `TableKeysTest`, `VersionedStorePurgeTest`, `_full_store.py` and `_restore.py`. Six fixed scripts have new docstrings | No assertion changed |

## Reproductions with default table options

The 21 fixed scripts that set `auto_compaction = false` were run once with that option on, and 18 passed. The other three ended in their own code:
`backup_update_keeps_damage.py` and `predecessor_names_are_ambiguous.py` found no stored file to damage, since it was inline, and `wrong_error_codes.py` got its accepted 72000 outside the statement that it checks.
