# `table_changes` reported inserts that never happened

- **Found by:** independent model-run tests of writes and of distributed execution.
- **Symptom:** with a WHERE clause and over a million updated or compacted rows that a MERGE had inserted, updates and unchanged rows appeared as inserts.
- **Cause:** a dynamic filter on `_row_id` pruned files by their statistics. Those describe the stored values, and a row that inherits its id stores NULL.
- **Fix:** `Field.hasFileStatistics` is the one test for `DomainExtractor`, `FileFinder` and `TaskFactory`. The filter still applies to rows. `ScanFilter` and `ScanThresholds` already excluded system fields.
- **Cost:** not measured. A join on `_row_id` prunes no files.
- **Test:** `KeySetPruningTest.findsRowsWhoseIdIsNotStored`.
