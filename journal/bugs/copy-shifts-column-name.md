# ADD FILES loaded the wrong column into a copy

- **Found by:** the project's list of known limits.
- **Symptom:** after `CREATE TABLE t AS SELECT id, depot AS hub, hub AS last_hub FROM original`, a file with `id` and `hub` was loaded into `hub` instead of `last_hub`.
- **Cause:** it looked like a file from before `last_hub` was added.
- **Fix:** `ShiftedNames` records `hub` as a former name of `last_hub`, so the file is refused as after RENAME COLUMN.
- **Rejected:** refusing every file that lacks a last column of a copy, which is ordinary.
- **Later fix:** an INSERT or MERGE recorded no name. ADD FILES now derives it from the [column lineage](../column-lineage.md) (`MovedNames`), through staging tables, renamed tables, casts and its own transaction.
  Recording it in the INSERT was rejected, because a new schema version fails the table's other writers. The first version missed the open transaction, whose overlay has no lineage.
- **Regression:** an independent model-run test found that `UPDATE orders SET customer_id = c.id FROM customers c` made `id` a former name, which refused ordinary files. A name now moves only if one write fills both columns from one table, and `unknown_former_names = false` ends the search.
- **Left:** an INSERT that fills only the later column has the same lineage as that lookup, so its source's files still match by the present names. `partial_insert_loads_wrong_column.py` is expected to fail.
  So is `add_files_ignores_rename_before_copy.py`, from a later test: the lineage records a source's RENAME COLUMN like `UPDATE ... SET previous = current`, after which files are ordinary.
- **Cost:** one pass over the lineage in each ADD FILES, which was not timed. The lineage is by table name, so an earlier staging table can cause a needless refusal of a file that lacks a column.
- **Test:** `AdoptedColumnsTest.refusesNameThatCopyGaveToEarlierColumn`, the two tests after it, and `inserted_copy_loads_wrong_column.py`.
