# A restore refuses a rebuilt table whose `id` is unrelated to the erase key

**Found by** an independent model-run test of the second erasure fixes. It is open, and a regression of [the archive fix](restore-misses-archive-of-rebuilt-table.md).

**Symptom.** One UPDATE of `customers`, whose erase key is `id`, reads `promotions`. A rebuild then removes promotion 42, and customer 42 is erased. `restore --erasures-from` refuses the earlier backup, although it would revive nobody.

**Cause.** `LaterErasures.revivesErasedKeys` takes any column with the key's name and type for the key. The lineage records that a write has read a table, but not which columns it copied.

**No fix was attempted.** With that record, this case looks like an archive that got the table's rows, so accepting it could revive a customer. A fix needs the lineage of the key column.

**Test.** `restore_refuses_unrelated_id_column.py` is expected to fail.
