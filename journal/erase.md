# Unique keys, ERASE and undo

**Problem.** Two corrections of one new shipment both insert, and a MERGE can insert a customer who was deleted earlier.
Both rules must hold between concurrent statements, cost nothing for other tables, and not starve the MERGE.

## Decisions

The alternatives were rejected on paper; only the chosen designs were built.

**A unique key is a query after the write.** It joins the table, with the statement's changes on top, to the new files'
keys. Its read set is a key filter, so validation finds a concurrent duplicate and only has to report 23505. Inside the
plan, the check would have to tell which old rows the statement deletes. A MERGE checks only rows without a row id, which
are its inserts.

**Tombstones are rows of a hidden table.** A set in the snapshot would put millions of hashes in every checkpoint and need
its own validation. A table gets compaction, an index, caches, validation and reservations as they are.

**Erased keys are filtered before the writers.** Joining every statement with all tombstones costs O(tombstones). Removing
rows after the write puts erased data in the store again, and makes `RETURNING` wrong. So the new keys' hashes filter the
tombstones, and only matches are broadcast. The price is that a load into such a table always shuffles.

**A MERGE reserves tombstones from its source.** The exact keys are known only after the join, which would run twice.
Reserving all tombstones would block every ERASE for the whole MERGE. The first version hashed the whole source; now the
clauses' conditions filter it first.

**A purge redacts the log instead of expiring it.** Entries and checkpoints hold bounds, and a file of one row has the row
in its bounds. Expiring entries is warehouse-wide, so one table's purge would end every table's history. Only the
statistics of files that are dead at the table's fence are removed, so replay reaches the same state.

**RESTORE writes the removed rows again.** Relinking old files would shrink deleted sets or need new file ids, bypass both
keys, and bring back files that a purge had replaced. Copying costs O(change), but undoing a TRUNCATE copies the table.

**`table_changes` is net.** It joins, by row id, the rows whose positions differ between two snapshots. That needs no log
replay, and is also RESTORE's plan. It does not give each change's version.

## What was wrong at first

- A rewrite that began before an ERASE could commit after the purge: if the ERASE emptied its input, no later rewrite
  conflicted with it, and its output held the erased rows under markers. Closing a batch now refuses running rewrites.
- ERASE and DROP TABLE in one transaction left the history readable without tombstones.
- A publication lease would have stopped collection while the batch was reported as purged. A purge now revokes it.
- The first `mixed --keys` run reported 151 wrong answers. The engine had rightly skipped 7 inserts; the oracle reset a
  row's erased flag when it applied a correction.

## Measurements

`bench mixed`, 20 million rows, 25 s, a MERGE of 200,000 rows, two workers of 6 threads on 16 cores, a directory store.
Plain and `--keys` runs alternated on one cluster, with the load average at 8 to 20 on 32 cores. The first plain run was the
cluster's first, and cold. No run had a wrong answer. A run has about 1,000 queries, so its p99 is noisy.

| | plain | `--keys` |
|---|---|---|
| dashboard p99, ms | 35.6, 20.6, 17.2 | 18.3, 16.7, 18.4 |
| MERGE, s | 1.49, 0.57, 0.50 | 0.60, 0.51, 0.51 |
| customer delete p50, ms | 15.8, 13.2, 13.5 | 17.0, 17.7, 18.1 |
| INSERT of 1,000 rows p50, ms | 37.7, 34.0, 33.1 | 43.6, 49.4, 49.7 |
| load, s | 5.2, 4.1, 4.2 | 9.1, 9.2, 10.9 |

In the worst pair, p99 is 1.07x and the MERGE 1.02x. One pair with the whole source hashed, at a load average of 28 to
37, had MERGE times of 0.47 s and 0.84 s. The load takes 1.8 to 2.6 times as long.

| purge of that table (601 MB, 732 files), one run each | written | `OPTIMIZE PURGE` | `VACUUM` |
|---|--:|--:|--:|
| after `mixed`: 72 keys, and the deleted rows of all other statements | 593 MB | 2.7 s | 0.27 s |
| then one key with 88 rows | 128 MB | 0.52 s | 0.14 s |

One key costs a fifth of the table, and a batch never more than all of it. That is why purges are batched.

3 million tombstones take 58 MB of data files. An ERASE of 100,000 keys takes 0.25 s (median of 30). A single-row INSERT takes
8.1 ms with no tombstones and 11.0 ms with 3 million (medians of 60).

## Versions from before a row had the key

Key tombstones hide a version only if it has the key, so a row whose customer was assigned later stayed readable. Three
designs were compared on paper; none was timed.

| Design | Why it was chosen or not |
|---|---|
| At read time, find the row ids that had an erased key in any file written since | Exact, but a read of an old version replays the log since then: millions of entries for a week |
| Record (key hash, row id) whenever an update changes the key | Adds a join to the nightly MERGE, and misses updates from before `erase_key` was set |
| **ERASE stores the ids of the rows that it deletes** | Chosen. It costs one more small file, and only for rows written within the retained history. It misses a row that was deleted before the ERASE |

The ids have their own table, because they expire with history and must not be copied to a rebuilt or restored table,
whose row ids differ.

## Isolation of maintenance

One loop served all tables, so one missing file stopped every purge. A thread for each table alone would multiply the
load on the workers, and one shared semaphore would let a stuck table take every permit. So tables share a limit, and a
table without a running task may exceed it by one. Compaction backs off by partition: by table, one damaged file would
delay all 400,000.

## Iceberg bounds

Rewriting the files before each publication would hide erased rows from `_deleted`, but one key costs a fifth of the table,
and such a reader holds the store's credentials anyway. The catalog omits the bounds of the files that a purge would rewrite.
