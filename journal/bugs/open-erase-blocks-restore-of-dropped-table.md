# Any ERASE blocks the RESTORE of an older dropped table

**Found by** the project's list of known limits. It is open.

**Symptom.** After an ERASE on any permanent table, RESTORE and time travel fail with 72000 for a dropped table that is older, until a superuser sets `wharf.ignore_erasures`.

**Cause.** The dropped table may hold the erased customer.

**No fix was built.** The [column lineage](../column-lineage.md) can show that no statement connected the two tables. But nearly every erased table has had rows from a client, which may also have written the dropped one, so the lineage alone proves nothing in practice.
A proof would test each column of the dropped table against every set of tombstones, as `restore --erasures-from` does. That refuses most tables with an integer column anyway, and a query's error would tell its user whether a value was erased from a table that they cannot read.
Even that test would miss a key that a client has transformed, which is why the restore of a backup [now refuses such tables too](../restore-lost-rows.md).

**Test.** `PredecessorTablesTest` requires the refusal. `erase_blocks_restore_of_dropped_table.py` shows a needless one, and is expected to fail.
