# A restore refused a rebuilt table whose `id` is unrelated to the erase key

**Found by** an independent model-run test of the second erasure fixes. It was a regression of [the archive fix](restore-misses-archive-of-rebuilt-table.md).

**Symptom.** One UPDATE of `customers`, whose erase key is `id`, reads `promotions`. A rebuild then removes promotion 42, and customer 42 is erased. `restore --erasures-from` refuses the earlier backup, although it would revive nobody.

**Cause.** The restore took any column with the key's name and type for the key. The lineage recorded that a write had read a table, but not which columns it had copied.

**Fix.** The [column lineage](../column-lineage.md) shows that no column of `promotions` has reached the key.

**Failed attempts.** None.

**Cost.** That of the column lineage.

**Test.** `RestoreColumnLineageTest.acceptsRebuiltTableWithUnrelatedColumnOfKeyName` and `restore_refuses_unrelated_id_column.py`.
