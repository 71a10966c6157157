# Journal

Each entry records one design decision: the problem, the options that were tried, their measurements, and what failed.
An entry describes the code at the time of the decision. The [manual](../README.md) describes the current product.
The reviews and independent tests that the entries mention were run by models.

[bugs/](bugs/) has one entry for each significant bug, with its cause and its fix. The file's name states the symptom.

## Commits and transactions

- [commit-log](commit-log.md): one log on the object store orders all commits.
- [one-round-trip](one-round-trip.md): fresh reads without a store request, and appends in one round trip.
- [incarnations](incarnations.md): identifying a coordinator by its process instead of its address.
- [warehouse-identity](warehouse-identity.md): keeping a node from using the wrong or a restored warehouse.
- [inline-files](inline-files.md): storing the files of small writes in the log entry.
- [checkpoint-parts](checkpoint-parts.md): dividing checkpoints into parts that later ones can share.
- [log-floor](log-floor.md): deleting expired log slots safely.
- [validation](validation.md): detecting conflicts by row without starving a writer.
- [source-reads](source-reads.md): building a table beside the writers of its source, without losing a write or an erasure.
- [retry-progress](retry-progress.md): what a retry reserves, and which reservations it waits for.
- [write-phases](write-phases.md): dividing a write into explicit phases.
- [idempotency](idempotency.md): what an idempotency key identifies.
- [idempotency-stored-results](idempotency-stored-results.md): answering a retry from stored results.

## Writes and loads

- [writers](writers.md): the throughput of many small writers.
- [bulk-changes](bulk-changes.md): the speed of MERGE, UPDATE and COPY.
- [write-stalls](write-stalls.md): slow writes beside a MERGE, and the time after its stages.
- [large-key-sets](large-key-sets.md): distributing the keys of a large MERGE.
- [merge-on-many-workers](merge-on-many-workers.md): range exchanges, and serving a MERGE's own objects from workers.
- [upserts-and-batches](upserts-and-batches.md): ON CONFLICT, and executing a driver's batch as one statement.
- [load-speed](load-speed.md): COPY on S3, and long VALUES lists.
- [file-functions](file-functions.md): reading files in queries, location grants and parallel exports.
- [file-ledger](file-ledger.md): recording which files a table has loaded.

## Storage and maintenance

- [parquet](parquet.md): a Parquet reader and writer of our own, deletion vectors and key indexes.
- [spanning-index](spanning-index.md): one key index for many files.
- [many-files](many-files.md): a table of 400,000 files.
- [buckets](buckets.md): joins and aggregations without a shuffle.
- [reclustering](reclustering.md): changing a table's layout while it is written.
- [schema-evolution](schema-evolution.md): schema changes that rewrite no file.
- [nested-data](nested-data.md): representing arrays, structs and JSON.
- [iceberg](iceberg.md): adopting files, and publishing tables as Iceberg.
- [adopted-statistics](adopted-statistics.md): wrong statistics in other writers' files.
- [bounded-history](bounded-history.md): bounding the memory of history, and collecting garbage incrementally.
- [running-time](running-time.md): measuring retention without trusting the clock.
- [vacuum-on-a-full-store](vacuum-on-a-full-store.md): freeing space when the store accepts no write.
- [backup](backup.md): backup, restore and verification.
- [table-lineage](table-lineage.md): following a table's rows for a restore.
- [column-lineage](column-lineage.md): finding the columns that filled an erase key.
- [restore-lost-rows](restore-lost-rows.md): restoring rows that may have been erased under another key.
- [revert](revert.md): undoing one commit.

## Erasure

- [erase](erase.md): unique keys, ERASE and undo.
- [erase-domains](erase-domains.md): one erasure for all tables.
- [erased-history](erased-history.md): hiding past versions of rows that lost an erased key.
- [exact-erasure-rules](exact-erasure-rules.md): erased tables that are dropped or replaced.
- [many-tombstones](many-tombstones.md): INSERTs beside a year of tombstones.

## SQL and clients

- [optimizer](optimizer.md): an optimizer of fixed passes, and the distributed planner.
- [subquery-evaluation](subquery-evaluation.md): how often, and for which rows, a subquery is evaluated.
- [nearest-rows](nearest-rows.md): rewriting a search for the nearest row into a range join.
- [recursion](recursion.md): recursive queries and analysts' functions.
- [set-returning-functions-and-order](set-returning-functions-and-order.md): where set-returning functions are evaluated.
- [sql-functions](sql-functions.md): SQL functions, data-modifying WITH and other syntax.
- [stored-definitions](stored-definitions.md): storing a view so that later changes do not alter its meaning.
- [decimal-floating-point](decimal-floating-point.md): the precision of quotients and powers.
- [regex-submatches](regex-submatches.md): PostgreSQL's matches and groups of regular expressions.
- [catalog](catalog.md): serving `pg_catalog`.
- [clients](clients.md): comments, cursors, constraints and indexes for BI tools and dbt.

## Query execution

- [expression-evaluation](expression-evaluation.md): vectorized expressions without code generation.
- [operators](operators.md): aggregation, joins and spilling.
- [scan](scan.md): scans, caches and writers.
- [scan-pruning](scan-pruning.md): skipping rows without table options.
- [many-groups](many-groups.md): many groups and sparse distinct values.
- [run-time-choices](run-time-choices.md): choices that operators make at run time.
- [star-joins](star-joins.md): caching the join tables of dimensions.
- [analytic-sql](analytic-sql.md): the speed of the TPC queries.
- [analyst-statements](analyst-statements.md): the speed of arrays, numerics, windows and joins on OR.
- [sql-cliffs](sql-cliffs.md): finding slow plans on new schemas.

## Distributed execution and scale

- [scheduling](scheduling.md): stages, tasks and exchanges.
- [acknowledged-page-buffer](acknowledged-page-buffer.md): one page buffer for results and exchanges.
- [fused-stages](fused-stages.md): one task for a short query, which gained nothing and was removed.
- [short-query-cost](short-query-cost.md): the fixed cost of a short query.
- [few-bytes](few-bytes.md): moving fewer bytes between workers.
- [where-the-time-goes](where-the-time-goes.md): what tasks wait for on 300 workers, and what bare sockets take there.
- [bucket-slices](bucket-slices.md): caching columns by the hash of a key, so that repeated aggregations need no shuffle.
- [sparse-dimensions](sparse-dimensions.md): replicating 30 million sparse keys in 94 MB instead of shuffling billions of rows.
- [bulk-replies](bulk-replies.md): how the shuffles of long statements yield on the network.
- [one-machine-after-scaling](one-machine-after-scaling.md): whether the work on many workers slowed one machine.
- [two-level-exchange](two-level-exchange.md): fewer connections in a shuffle of hundreds of workers.
- [distributed-execution](distributed-execution.md): avoiding collapse on hundreds of workers.
- [many-machines](many-machines.md): the first runs on hundreds of machines.
- [buckets-on-many-machines](buckets-on-many-machines.md): what buckets gain on many machines.
- [deadline-order](deadline-order.md): the order of a worker's short tasks.
- [one-core](one-core.md): workers with one core.

## Caches and latency

- [restarts](restarts.md): reads after a restart of all nodes, and after a long partition.
- [result-cache](result-cache.md): caching partial aggregates of each file.
- [materialized-views](materialized-views.md): materialized views made of immutable segments.
- [rollup-cache](rollup-cache.md): the cache that materialized views replaced.
- [disk-cache](disk-cache.md): remote reads and the disk cache.
- [data-beyond-the-heap](data-beyond-the-heap.md): tables that do not fit in the workers' memory.
- [cold-disk-cache](cold-disk-cache.md): a cold worker at production density.
- [new-files-in-caches](new-files-in-caches.md): loading new files before queries need them.
- [tail-latency](tail-latency.md): the causes of the dashboards' slowest queries.
- [background-work](background-work.md): the effect of compaction on dashboards.
- [other-dashboards](other-dashboards.md): dashboards on schemas that were not tuned for.
- [jvm](jvm.md): compilation, page faults and garbage collection.

## Failures and overload

- [failure-handling](failure-handling.md): the first review and tests of failure handling.
- [correlated-loss](correlated-loss.md): distinguishing a lost zone from a task that kills workers.
- [zone-loss-under-load](zone-loss-under-load.md): combining the scans of a lost zone, and sparing its workers when they return.
- [slow-workers](slow-workers.md): avoiding a worker that is slow but alive.
- [slow-coordinator](slow-coordinator.md): moving leadership and clients away from a slow coordinator.
- [lost-coordinator](lost-coordinator.md): removing a lost coordinator from the membership view.
- [spooled-results](spooled-results.md): a large result that survives a lost worker.
- [drain](drain.md): draining, and what a rolling restart can promise.
- [store-requests](store-requests.md): hedging and retrying store requests.
- [store-throttling](store-throttling.md): throttling by the object store.
- [memory](memory.md): bounding a node's memory.
- [heap-budget](heap-budget.md): one list of the heap's shares, and one limit on their sum.
- [admission](admission.md): fair admission among users.
- [load-shedding](load-shedding.md): refusing excess statements early.
- [overload](overload.md): dashboards beside an overload.
- [unfixable-limits](unfixable-limits.md): limits that no fix can remove.

## Security and monitoring

- [access](access.md): privileges and resource classes.
- [row-policies](row-policies.md): row policies and column privileges.
- [privacy-test](privacy-test.md): an independent search for rows and values that policies and erasures should hide.
- [ldap-logins](ldap-logins.md): LDAP logins and CREATEROLE.
- [monitoring](monitoring.md): system tables, metrics and the console.
- [durable-history](durable-history.md): a durable query history and audit log.

## Testing and measuring

- [differential-testing](differential-testing.md): checking SQL against PostgreSQL.
- [combination-test](combination-test.md): testing features in combination, and the old bugs that it finds.
- [sequence-test](sequence-test.md): random sequences of loads, rebuilds and erasures.
- [simulation](simulation.md): deterministic simulation of the coordinator.
- [history-checker](history-checker.md): checking what clients see while nodes fail.
- [final-promise-check](final-promise-check.md): an independent check of every promise under faults.
- [mutations](mutations.md): which deliberate mistakes the tests detect.
- [fault-test-review](fault-test-review.md): whether changes weakened the fault tests.
- [test-run-time](test-run-time.md): the time of a test run.
- [test-races](test-races.md): finding the tests that fail by chance.
- [soak](soak.md): hours under load.
- [baseline](baseline.md): the first measured version.
- [final-measurements](final-measurements.md): the runs behind the performance pages, including the failed ones.
- [format-5-cost](format-5-cost.md): what the fixes of log format 5 cost the main job.
- [oracle](oracle.md): the cost of checking a benchmark's answers.
- [trino](trino.md): setting up a fair comparison with Trino.

## Code structure

- [structure](structure.md): packages, the protocol module and the cache registry.
- [design-review](design-review.md): a review of the source for duplication and structure.
- [specification-review](specification-review.md): a review against the specifications of Parquet, Iceberg, S3 and the protocol.
