# PyIceberg reads a NULL list of rows as empty

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** Through the catalog, PyIceberg 0.11.1 returns an empty value for a NULL `row(...)[]` or `map(..., row(...))`. Lists and maps of scalars are right.

**Cause.** Its `ArrowProjectionVisitor` rebuilds each list or map of structs from the offsets alone, without the validity bitmap.

**Fix.** None; this bug is open. The branch depends only on the Arrow type of the element, so no published metadata avoids it. A table that PyIceberg itself built over a file of pyarrow showed the same, with optional and with required elements. A refusal in `ReaderLimits` was considered and not built: it would deny PyIceberg every column of an ordinary table, and its only remedy is to replace the NULLs. Null counts also exist only for top-level columns of files that Wharf wrote.

**No file can avoid it.** Its projection was called directly on Arrow batches, with required and optional elements. A list and a large list both lost the NULL, and a fixed-size list failed. Those are all the types that it accepts.
It returns NULL only for a column that the whole file lacks, so Wharf would have to write a file for each combination of NULLs in a row. PyIceberg 0.12 was not tested.

**Cost.** None.

**Test.** `pyiceberg_null_list_is_empty.py` is expected to fail.
