# One obstacle kept erased values that a purge could have removed

**Found by** a model-run check of the known issue that erased values remain past the deadline.

**Symptom.** If the store refused to delete one object, the later groups of 64 objects, the log, the caches and other engines' files kept their values too.
While a node was silent, key sets, other engines' files and noncurrent versions did. The batch was never reported as `purged`.

**Cause.** The steps of a completion, and the deletions of a collection, ended at the first error.

**Fix.** Each is attempted, and the first error is thrown before the batch advances. After a refused deletion the collector reads one object, and stops if that fails too,
so an outage does not cost a timeout for each group.

**Unchanged.** With a damaged data file, the other files are rewritten but the batch stays `closed`. Their old versions expire with the history, and the log keeps their bounds until the damage is
[repaired](../../docs/troubleshooting.md#a-purge-does-not-finish). Advancing part of a batch would need a state for each file, and was not built. The obstacles themselves [cannot be overcome](../unfixable-limits.md).

**Cost.** Each retry of a purge whose deletion is refused now empties the caches and `system.queries`, as it did for a silent node. Retries back off to 10 minutes.

**Test.** `ObstructedPurgeTest`. The case `damaged` of `predecessor_names_are_ambiguous.py` showed the bounds in the log. That script now passes.
