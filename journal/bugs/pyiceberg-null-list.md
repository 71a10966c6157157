# PyIceberg reads a NULL list of rows as empty

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** Through the catalog, PyIceberg 0.11.1 returns an empty value for a NULL `row(...)[]` or `map(..., row(...))`. Lists and maps of scalars are right.

**Cause.** Its `ArrowProjectionVisitor` rebuilds each list or map of structs from the offsets alone, without the validity bitmap.

**Fix.** The catalog refuses PyIceberg a table that may have such a NULL, as it does for that reader's other defects. The header `Wharf-Null-Collections: empty` accepts the empty values.
The refusal was first rejected, because it denies PyIceberg every column of an ordinary table, and its only remedy was to replace the NULLs. The header removes that objection.

**No metadata can avoid it.** The branch depends only on the Arrow type of the element. A table that PyIceberg itself built over a file of pyarrow showed the same, with optional and with required elements.

**No file can avoid it.** Its projection was called directly on Arrow batches, with required and optional elements. A list and a large list both lost the NULL, and a fixed-size list failed. Those are all the types that it accepts.
It returns NULL only for a column that the whole file lacks, so Wharf would have to write a file for each combination of NULLs in a row. PyIceberg 0.12 was not tested.

**Cost.** Null counts exist only for the top-level columns of files that Wharf wrote. So an adopted file with such a column, and any such collection inside another nested value, are refused even without a NULL.
An exact test would make the coordinator decode those columns, because a footer counts empty and NULL collections together.

**Test.** `ReaderDefectsTest`, and `pyiceberg_null_list_is_empty.py`, which now expects the refusal.
