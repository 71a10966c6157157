# Dropped tables filled the heap

**Found by** the tests of limits, with `dropped_tables_fill_heap.py`.

**Symptom.** 200,000 dropped temporary tables ended a coordinator of 256 MiB.

**Cause.** A dropped table stays in the snapshot until the warehouse's history expires, and had no limit. The estimates of retained snapshots and entries also omitted dropped tables and definitions.

**Fix.** `DroppedTableLimit` refuses new tables with 54000 at a sixteenth of the heap. An owner of more than a 64th of that is refused at three quarters, which leaves room for the permanent tables of the others. `HeapSizes` counts both omissions.

**Rejected.** Forgetting a temporary or empty table at its drop. A purge needs its entry to find rows and orphans that were copied from an erased table, and the replay of existing logs would change.

**Cost.** This is a limit, and not an eviction: with 4 GiB, one owner can drop about 370,000 tables in 7 days. Only `VACUUM RETAIN` of the warehouse frees them earlier.
Temporary tables at first counted as one owner's, which [blocked other users](temporary-tables-block-other-users.md).

**Test.** `CatalogLimitsTest`, `ManyTablesTest`, and the script.
