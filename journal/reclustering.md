# Online reclustering

**Problem.** A change of `partitioning` or `sorted_by` affected only new rows, so an existing table needed a rebuild to use [its buckets](buckets.md).

**Decision.** Reclustering is a compaction whose outputs may be in other partitions. It has the same position map and the same commit, so DML beside it
needs no new rule. File descriptors say what remains, so there is no job state to store or to recover.

| Option | Why it was rejected |
|---|---|
| INSERT ... SELECT and a swap | It conflicts with concurrent writes, and changes row ids |
| A shuffle among workers | A position map would span workers, and one failure would lose all progress |
| One step from any partitioning | It writes the product of partitions and buckets as files. Files first move to their partitions, are merged, and then move to their buckets |
| Sort in memory, as compaction does | The fallback keeps the old order, so the work would never end |
| Rewrite files of unrecorded order in the background | An upgrade would rewrite every sorted table |

On two workers with 4 threads each, on a loaded machine, `OPTIMIZE FULL` took 10 s for 21 million rows of 7 columns, and 18 s for 20 million rows of 17.

**Wrong guess.** An external sort seemed enough to bound memory. Four of them filled a 3 GiB worker's pool, and the key index of an output, which cannot
spill, failed with 53200. The unsorted fallback of ordinary merges failed in the same way. Such a rewrite is now repeated alone on its worker.
