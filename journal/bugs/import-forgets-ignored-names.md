# Spark reads an ignored column of an imported file

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** An imported file without field ids had a column that the table lacked. After ADD COLUMN and ADD FILES with that name, Spark read the old values where SQL has NULL.

**Cause.** ADD FILES records each ignored name in the name mapping, but the import did not, so the name was free to mean the new column in all files.

**Fix.** `ColumnMatcher.matchByFieldId` records them too.

**Cost.** ADD FILES refuses a file with that name (42702), as it does after ADD FILES. Tables that were imported earlier lack the names, and need `OPTIMIZE`.

**Test.** `ImportedNamesTest.keepsIgnoredNameOfImportedFileUnmapped`.
