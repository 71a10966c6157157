# Bounded history and incremental collection

## Problem

On 4,000 files, the 238th `DELETE ... WHERE cust IN (8 values)` exhausted a coordinator's 1 GiB heap, because up to 128
snapshots each retained their own deletion bitmaps. That warehouse still restarted; after 90 more deletes its replay ran out of
heap too. Separately, each garbage collection and each purge read the whole retained log.

## Decisions

The rejected options were reasoned about, not built, and the changes were not measured one by one.

| Choice | Rejected |
|---|---|
| A deleted set is a shared bitmap and a sorted array of up to 128 new positions. Messages carry one bitmap, so workers' scans are unchanged | Sharing Roaring containers alone: a small file has one container, which every delete copies |
| Entries and snapshots have 128 MiB, by an estimate of what each does not share with its successor | Counts, or stored sizes: a manifest counted as 1 MiB whatever it held |
| The largest inline sets are folded when a table's exceed 8 MiB and 128 bytes a file | Only the limit of 4,096 positions a file, which allows gigabytes at 400,000 files |
| Roots come from stored summaries of 1,024 entries | Removal sequences in the snapshot: the heap would hold a week of garbage. Waiting until the oldest snapshot's own fence has passed an object: deletion would be a day late |
| The objects of an ended reservation are no roots | Keeping them: a summary would retain key sets that redaction removes from the log |

## Measurements

The warehouse above opened on one coordinator with 1 GiB, and took 150 more deletes with the expected row counts.

`BoundedHistoryTest`'s `main` ran 100,000 deletes, each of one row in 300 of 100,000 files, with `-Xmx1g`. It uses the production
log, committer and collector on a directory, without SQL, data files or column statistics. Its 20 samples of live heap were
between 143 and 174 MiB, the first 146 and the last 161. A restart in the same heap had the expected row count.

A second process collected beside it, with about 60,000 retained entries. No data objects existed, so only reads are meaningful.

| Entries that expired | 0 | 500 | 1,000 | 5,000 |
|---|--:|--:|--:|--:|
| Reads and listings | 36 | 335 | 368 | 621 |

The same was then run through SQL, on 2 coordinators and 2 workers with 1 GiB heaps and default options: 8 sessions sent 100,000 deletes, each of one row in 200 of
100,000 real files, at 100 to 140 a second. Every row count was right. In 20 samples the coordinators' live heaps were between 224 and 302 MiB: 246 and 255 after 5,000
deletes, and 256 and 280 at the end. They were about 30 MiB higher in the second half. A restart in the same heaps left 163 MiB. The log had 59,000 entries.

| Deletes that expired, about | 0 | 1,000 | 1,000 | 2,000 | 4,000 | 8,000 |
|---|--:|--:|--:|--:|--:|--:|
| Reads and listings of `VACUUM`, on all nodes | 79 | 441 | 591 | 206 | 685 | 435 |

Seed 2722 of the simulation showed that the writer of summaries failed when another collector expired its entries. It now
continues from the new fence, and 5,000 seeds pass.

## What remains

A collection loads the oldest snapshot beside the newest, and a checkpoint is parsed whole, so both briefly need a multiple of
the file index's heap. A statement older than the retained entries loads all commits since its snapshot at once.
