# Queries that fetched evicted slices ended all workers

**Found by** the tests of the speed paths, with `manual/evicted_slices_crash_worker.py`. A regression of [bucket slices](../bucket-slices.md).

**Symptom.** Two coordinators had each loaded slices of one table by another key. 24 concurrent `GROUP BY` queries then ended 8 of 8 workers of 512 MiB.

**Cause.** Each coordinator gives its layouts the whole budget, so the workers had evicted slices. A task fetched all that it lacked, up to 32 replies at once, and held them until it ended. Nothing accounted for that.

**Fix.** A query's memory does not grow with what the cache lacks. Its task scans each fetched slice at once and drops it, and reserves every reply in flight but one.
It caches a slice only if that evicts nothing, since running tasks retain the slices that they have found. A holder builds a bounded number of replies for queries at once.

**Failed attempt.** With the holder's pages reserved from the query memory, no node exited, but 8 of the 24 queries failed with 53200: the aggregations had taken that memory.

**Cost.** One thread of a task scans the fetched slices, as it already decoded them. The coordinators still do not share the budget: each lowers its own after a stage has fetched much.

**Test.** The script, in which all 24 queries now return their counts.
