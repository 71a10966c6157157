# One scan of a wide table ended a worker, and then the coordinator

**Found by** stress tests of what [the heap budget](../heap-budget.md) did not count.

**Symptom.** `SELECT * FROM wide WHERE id % 9000 = 1`, on 500 columns and 100,000 rows in small files, ended a worker of 512 MiB. The coordinator took the task over, and ended too.

**Cause.** A bundle has up to 131,072 rows, whatever its width. Its load held every requested column unpacked, which was 750 MiB, and the morsel then held all of them packed.

**Fix.** A scan of more than 32 columns reads no bundle, and a load takes at most 16 columns, including the hot ones of other scans.

**Wrong guess.** The page readers were suspected first, and a heap dump showed the bundle. They were unbounded too, so those changes stayed: a scan of more than 64 columns reserves its readers as one of an adopted file does,
and the pooled buffers of threads keep 64 columns. No run shows that these changes alone prevent an exit.

**Cost.** A wide scan of many small files reads them one by one, and allocates the buffers of its further columns for each morsel. Neither was timed.

**Test.** `wide_small_files_crash_nodes.py`.
