# A restore refuses a rebuilt table whose `id` is unrelated to the erase key

**Found by** an independent model-run test of the second erasure fixes. It was a regression of [the archive fix](restore-misses-archive-of-rebuilt-table.md).

**Symptom.** One UPDATE of `customers`, whose erase key is `id`, reads `promotions`. A rebuild then removes promotion 42, and customer 42 is erased. `restore --erasures-from` refuses the earlier backup, although it would revive nobody.

**Cause.** The restore took any column with the key's name and type for the key. The lineage recorded that a write had read a table, but not which columns it had copied.

**Partly fixed.** The [column lineage](../column-lineage.md) settles the cases in which another column of the table has reached the key. If none has, as here, the restore still tests the column of that name.

**Failed attempts.** Accepting such a table [revived customers](restore-misses-renamed-key.md) whose key had come from a lookup, and so did accepting it only if that column had been compared. Both were undone, because a refusal loses nothing.

**Now only for models.** Any other table that loses values in such a rebuild is [refused on purpose](../restore-lost-rows.md), whatever its columns are called. So the script now derives `promotions` from another table.

**Test.** `RestoreColumnLineageTest.acceptsRebuiltTableWithUnrelatedColumnOfKeyName` has the fixed cases. `restore_refuses_unrelated_id_column.py` is expected to fail.
