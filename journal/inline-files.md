# Small files live in the log

## Problem

On a store with 20 ms reads and 50 ms writes, a point UPDATE waited for the PUT of its one-row Parquet file before it could commit. Every node that
then scanned the file waited for a GET: the workers for dashboards, and the coordinator for validation and cached aggregates.

## Options

| Option | Verdict |
|---|---|
| Rows in the entry, in a format of their own | Scans, position deletes, compaction, `table_changes` and the file ledger would each need a second case |
| The Parquet bytes in the file's descriptor | Chosen. Three methods open a file's content, and everything else sees an ordinary file. One row of 17 columns takes 2.4 KB |
| PUT the file beside the log entry | An entry could name an object that never arrives, and readers still need the GET |
| Flush by storing the same bytes under the file's name | Needs a new kind of change, and a late PUT could follow a purge. A rewrite already has those rules |
| Workers always inline, and the coordinator stores what exceeds a limit | A second writer of data files. An allowance in the statement's context needs none |

Only the second was built.

## Gain

One client alternated between two tables of a million rows on one cluster, 40 point UPDATEs at a time, each followed by a checked lookup on the other coordinator.
One table had `auto_compaction = false`, which also keeps its files in the store. Both used the single-request append. The machine's load average was about 140 on 32 cores,
so the absolute times are high. These are the medians of four rounds, in ms:

| | Stored | Inline |
|---|--:|--:|
| Point UPDATE | 214, 181, 159, 184 | 115, 101, 86, 90 |
| The lookup after it | 27, 21, 13, 13 | 23, 18, 14, 15 |

In 40 s of `bench mixed` on 10 million rows, scans fetched 210 files of up to 128 rows from the store before, and 2 with inline files and
[the loading of new files](new-files-in-caches.md). Each figure is one run. The throughput of 50 writers was not compared.

## Costs

- Every coordinator's heap and every checkpoint hold the live inline files, so they have a limit, and compaction flushes them by size and age. The first version had no
  age, and a file that was alone in its partition would have been repeated in each checkpoint of the retained history.
- `VACUUM t RETAIN` and `VACUUM DROPPED` must now redact the log, which reads its checkpoints.
- An orphan object was the evidence that a log had lost its last entries, and a small write now leaves none. A restore test failed for that reason. Tombstones therefore stay objects,
  which costs an ERASE its PUTs, and a restore takes an unlogged tombstone as evidence.

## Wrong guesses

- A limit in bytes seemed enough. But 200,000 consecutive integers compress to less than 128 KiB, so there is also a limit of 4,096 rows.
- Tests that search the store's Parquet objects for an erased value pass trivially if the file is inline. An expected failure that began to pass revealed it. Those tests now turn
  compaction off, and `InlineFileTest` searches every object.

## Checks in the commit thread

The plan was to run no scan there. But statements of one entry must be checked against each other, and deferring each that has such a check would let one commit per entry through
under concurrent upserts. So checks against earlier entries moved to the statement's thread, and the commit thread defers only a slow minority, after 10 ms. Its gain was not measured.

## What remains

A profile of `bench writers` on a directory found no dominant cost. Of the coordinators' samples, applying entries took 12%, encoding messages 9%, planning 7%, file lists 5%, binding 4% and
writing files 4%. On the workers, reading morsels took 44%, decoding tasks 15%, opening scans 9% and resolving file lists 8%. A commit of 2 CPU-ms needs a path
that finds the rows without a distributed query. It was not built.

An INSERT of 1,000 rows with 17,000 parameters spent 26% of the coordinator's samples in the optimizer, whose passes and validator each visit every value, 17% in binding, and 8% in writing the file.
Folding the rows into one opaque node before the passes would remove most of the first. It was not built.
