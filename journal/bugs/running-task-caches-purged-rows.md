# A running task could cache rows again after their purge

**Found by** the project's own list of limits.

**Symptom.** A task that had read erased rows before a purge could put them into its node's caches afterward, where they stayed until the task ended.

**Cause.** A cache rejected only a load that overlapped the purge, and not what a task derived later from data that it held.

**Fix.** `PurgeFence` rejects the additions of a task's drivers, and its join tables, if the task began before the cache's last purge. The node still
repeats the purge when such a task ends, which covers background loads.

**Failed or rejected attempts.** Waiting for such tasks was rejected, because an idle cursor would stop every purge. Six queries with a paused read
and an open cursor did not show the bug on a cluster, so the test drives a task's runtime directly.

**Cost.** Tasks that overlap a purge fill no cache.

**Test.** `PurgeOverlapTest`.
