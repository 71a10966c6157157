# Compaction wrote two columns named `_row_id`

**Found by.** An independent model-run test of the write path.

**Symptom.** PyIceberg could not read a compacted table that stored the result of `table_changes`.

**Cause.** `FileRewriter` added the lineage column under its fixed name, although the table had a column of that name.

**Fix.** It takes a unique name, as `DataFileWriter` does.

**Cost.** None.

**Test.** `IcebergTest.compactsTableWithColumnNamedLikeRowId`.
