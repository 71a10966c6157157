# A COPY into many buckets wrote seven times too many files

**Found by:** loading 6 billion rows into 300 buckets on 300 workers ([buckets-on-many-machines](../buckets-on-many-machines.md#on-300-workers)).

**Symptom.** The table had 786,898 files of 7,600 rows instead of 109,500, and could not be compacted in useful time.

**Cause.** A writer could free memory only by writing files. All buckets of a day receive rows until that day ends, so each got a file whenever the memory was full.

**Fix.** `DataFileWriter` writes the partitions that have received none of the latest rows, which streams clustered input as before. If those hold little,
`WriterSpiller` moves the largest partitions of under 65,536 rows to disk. It takes at most a quarter of the statement's spill quota, and 16 times the task's memory.
Beyond that, or after a failed write, the writer makes small files as before.

| 16 million rows into 300 buckets, 4 workers with 230 MB of query memory, cloud store; one run each on a busy machine | Before | After |
|---|--:|--:|
| Files | 10,668 | 1,251 |
| COPY, s | 21 | 28 |
| The first scan, without a disk cache, s | 90 | 15 |

**Cost.** The COPY took longer. Its new files are large enough to be warmed, which the earlier ones were not, but the two effects were not separated. It was not run again on 300 workers.

**Failed attempts.** Counting a partition as complete if it had no row since the previous flush, on paper: two flushes in a row would write all of them.
The first version wrote 554 files for 200 partitions, because two threads chose the same ones, and the second found nothing left to spill.

**Test:** `DataFileWriterTest.spillsSmallPartitionsThatStillReceiveRows`.
