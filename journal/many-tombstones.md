# INSERTs beside a year of tombstones

## Problem

At 2 requests a second, a table has 63 million tombstones after a year. In one test, an INSERT of 1,000 rows was then 8 times as slow. A second test, with 20 million, showed no slowdown.

## Cause

Every tombstone file covers the whole range of hashes, so no bound excludes one. A scan used a file's index only with 1,024 rows for each key, and at most 4,096 keys. Otherwise it read the file.
That ratio suits integers, which pack and have bounds. A tombstone is 16 random bytes, and its index entry 4 or 5.

The 8-fold slowdown at 1,000 rows did not recur here: compaction had kept up, so nearly all rows were in files that were probed, and the INSERT took about twice as long as with one tombstone.
It began at 4,000 rows. A test whose files had under a million rows would meet it at 1,000, which is the probable, but unconfirmed, cause of the first report.

## Decision

A `uuid` column is probed with 8 times as many keys.

63 million tombstones in 17 files, 1 coordinator and 2 workers with 1 GiB heaps, a directory store, on a machine with a load of 70 to 100 on 32 cores. Each build ran three times, alternately, after a restart.
The cells are the three runs' medians of 5 to 15 INSERTs, and the mean CPU time of all nodes, in ms. Each INSERT had one erased key, and its row count was checked.

| Rows | Latency before | After | CPU before | After | Latency and CPU with 1 tombstone (one run) |
|--:|---|---|---|---|---|
| 1,000 | 70, 56, 52 | 86, 56, 54 | 227, 117, 113 | 428, 100, 99 | 29, 41 |
| 4,000 | 143, 129, 219 | 72, 89, 99 | 544, 513, 1,391 | 181, 155, 185 | 27, 31 |
| 10,000 | 577, 512, 491 | 104, 131, 108 | 1,552, 1,000, 902 | 205, 352, 193 | 37, 43 |
| 25,000 | 351, 640, 673 | 180, 245, 372 | 982, 2,112, 2,648 | 352, 612, 988 | 92, 218 |

The cost is that a join of a `uuid` column with `index_columns` now loads the index, of 4 to 5 bytes a row, for more key counts. That was not measured.

## Other options

| Option | Result |
|---|---|
| 16 times as many keys | At 60,000 rows it took 671 to 861 ms, against 450 to 770 ms for the scan |
| Files with disjoint ranges of hashes, so that a key needs one probe instead of one for each file | Not built. It is the way to a cost that does not grow, but a key set holds 64-bit hashes of its `uuid`s, which no bound can be compared with, and compaction would need levels |
