# A compaction backlog starved a busy partition

**Found by** the tests of limits, with `compaction_backlog_starves_hot_partition.py`.

**Symptom.** After a MERGE over 1,500 partitions, none of 5,000 later small files was merged.

**Cause.** A round ran all of its groups before it planned again.

**Fix.** `CompactionRound` plans the crowded partitions again each second, or less often in a large table, and gives them every other rewrite.

**Rejected.** Shorter rounds, which idle the workers at each end. And a strict priority for new files, which would starve the rewrites that a purge deadline needs.

**Test.** `CompactionRoundTest`, and the script.
