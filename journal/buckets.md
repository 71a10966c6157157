# Co-located buckets

**Problem.** Buckets only pruned files. An exact `count(DISTINCT customer_id)` over sparse ids cost over 130 ns of CPU a row with or without them,
because every value was hashed, sent and hashed again. An INSERT wrote a file for each bucket.

**Decision.** A file's bucket is its shard, so the existing ownership co-locates it in all partitions and tables. The planner divides a scan into the
files with a bucket and the rest, and shuffles only the rest. Within a task, an aggregation reads the sorted files by ranges of the key, and
runs the ordinary accumulators on each range.

| Option | Why it was rejected |
|---|---|
| Send the unbucketed files to every task, and filter them there | Each worker would read and cache all recent and adopted files |
| Require every file to have a bucket | A write of 1,000 rows makes up to 1,000 files, and adopted files cannot comply |
| One task for each bucket | The number of tasks would follow the layout instead of the cluster |
| Trust a file's recorded order | A wrong record would give wrong groups. The scan checks the order of the cached keys instead |
| Merge the sorted runs row by row | It needs a second implementation of every aggregate |
| Divide a skewed bucket among workers | Each would have to cache the whole bucket. It is divided among one worker's threads, by key |
| Keep a second copy in another order | It was not built. The costs below did not call for it at this size |

## Measurements

Two workers with 4 threads and 3 GiB each ran on a shared machine, at a load average of 100 to 280. The figures are the CPU time of all nodes, as the range of
three rounds that alternated between the layouts after a warm-up. Literals changed in each statement, and both layouts gave equal answers.

The first table has 21 million rows in 14 days, with 18 million customers out of 10 billion ids. The clustered layout has 4 buckets.
The unit is nanoseconds for each scanned row. The third release was measured in an earlier run.

| Query | Third release, plain | Third release, clustered | Plain | Clustered |
|---|--:|--:|--:|--:|
| D7: distinct customers above a weight | 131 to 152 | 128 to 156 | 15.5 to 18.1 | 8.1 to 8.7 |
| D6: top customers of one hub | 4.5 to 5.9 | 4.8 to 4.9 | 4.1 to 4.7 | 3.3 to 3.5 |
| Top customers of all rows | 82 to 83 | 59 to 68 | 75 to 82 | 23 to 26 |
| `lag` by customer | | | 35 to 46 | 28 to 32 |
| Semi-join by customer | | | 94 to 113 | 76 to 84 |

Most of D7's gain comes from the radix-partitioned DISTINCT, which needs no layout. The target of 5 ns was missed. About a third of the remaining
time removes duplicates by hashing, since the rows of a key range come from several files.

The second table has 20 million rows of 17 columns in 14 days, with 100,000 customers. The unit is milliseconds for each statement.

| Statement | Plain | Clustered |
|---|--:|--:|
| D5: a row by `shipment_id` | 8.2 to 10.3 | 10.1 to 11.2 |
| W2: UPDATE by `shipment_id` | 20 to 23 | 17 to 27 |
| DELETE of a customer, rolled back | 10.9 to 12.4 | 7.4 to 8.0 |
| MERGE of 800 ids, rolled back | 338 to 438 | 400 to 470 |
| MERGE of 200,000 ids, rolled back | 1,150 to 1,305 | 1,060 to 1,170 |
| Data files, in MB | 673 | 772 |

The clustered table has 56 files instead of 14. During the MERGEs it also had 400 small files from the UPDATEs, because its compaction was off.
A repetition after compaction, at twice the load, showed no larger difference. Nothing was measured with more than two workers.

**Wrong guesses.**

- Removing the shuffle was expected to be most of the gain. With the former accumulators, D7 still cost 30 ns.
- Copying rows to trim a file's slice to its key range took a quarter of the time. Slices are now trimmed on the packed keys.
