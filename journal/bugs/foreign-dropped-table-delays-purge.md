# Another owner's dropped table made a purge miss its deadline (partly open)

**Found by** the project's list of known limits.

**Symptom.** If no superuser owned the erased table, and its deadline was under 15 days, a batch could still be `residual` at that deadline.

**Cause.** A batch waits for the tables that were dropped before its rewrite, and may not expire those of other owners. They keep their history for 7 days, but the rewrite started only halfway to the deadline.

**Fix.** Such a table's rewrite starts at least 7.5 days before the deadline, if that is 8 days or more.

**Cost.** Its batches are shorter, so under constant erasures it is rewritten more often: by the schedule, twice as often with a deadline of 10 days, and eight times with 8.

**Left.** With 7 days or fewer, a table that was dropped just before the ERASE has its history beyond the deadline. A fix must break one promise: destroy another owner's history, or report `purged` beside a table that may hold the rows.
The [column lineage](../column-lineage.md) does not help, because an unrecorded copy through a client looks like an unrelated table.

**Test.** `DroppedCopyTest.rewriteLeavesTimeForDroppedTablesOfOtherOwners` checks the schedule. No test runs through the 7 days. `foreign_dropped_table_delays_purge.py` is expected to fail.
