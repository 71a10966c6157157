# An import loses the former names of columns

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** After `CREATE TABLE ... FROM ICEBERG`, ADD FILES read NULL from a file that had a column under its name before a rename in the source.

**Cause.** The import kept only the name mapping, which most Iceberg tables lack.

**Fix.** `SourceFormerNames` derives the former names from the schemas in the metadata file, by the rules of RENAME COLUMN and DROP COLUMN. It cannot know schemas that the source has expired.

**Cost.** ADD FILES refuses a name that two columns of the source had (42702). Tables that were imported earlier do not get the names.

**Test.** `ImportedNamesTest.readsFormerNameOfSourceColumn`, `refusesNameThatTwoSourceColumnsHad`.
