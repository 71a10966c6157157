# Holders load new files before queries do

## Problem

On a store with 20 ms reads, the dashboards' p99 was 98 to 280 ms, against 21 ms on a directory. The read barrier explained only the median.
A temporary trace of every read of a data object, with its stack, showed what else scans waited for in `bench mixed` on 10 million rows:

| Read | Cause |
|---|---|
| Files of point UPDATEs and of 1,000-row INSERTs | Changes of under 10,000 rows were not warmed |
| Footers and key indexes of compaction's outputs | The same threshold |

Reading the code added two cases. A fold's new deletion vector was never warmed. Warming fetched only the hot columns of a file above 2 MiB, so a `SELECT *` lookup
waited for the others, until one background request at a time had copied the file.

## Decision

- The smallest files are [inline](inline-files.md). Other files of a small change load while its commit is written, and nobody waits for them.
- Compaction and folds wait for their holders at any size, since no client waits for those.
- A new file of up to 32 MiB in a table with hot columns is copied whole before its columns are decoded. Other new files go to the background copier, which now runs six copies.
  Waiting for those too would make every bulk load download what it has just written.

The first two apply only to a remote store. On a directory they would save little, and the first version, which did them everywhere, made a fault test's cold file warm.

## Gain

In the 15 s before the MERGE, reads of files under 64 KiB outside warming fell from 107 to 0, in one run each, with inline files in the second. The machine was too busy to compare latencies, so this
change's own effect on the p99 is unknown. It costs one GET for each new file and holder, even if no query reads the file.

A new spanning index is still fetched by its first probe on each coordinator.
