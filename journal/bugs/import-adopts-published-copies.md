# An import of the warehouse's own published table lost its rows

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `CREATE TABLE ... FROM ICEBERG` with a metadata location from Wharf's own catalog succeeded if the table had only inline files. About 70 minutes later, the new table and every backup failed with 58P01.

**Cause.** The catalog stores copies of inline files under `iceberg/tables/`, and deletes them with their series. The adoption refused only `data/` and `iceberg/locations/`.

**Fix.** It also refuses `iceberg/tables/` and `iceberg/leases/`. Refusing all of `iceberg/` was tried, and refused a user's own files in a store at a bucket's root (`AdoptedLocationsTest.adoptsForeignFileBesidePublishedTables`). The warehouse's other prefixes hold no Parquet files.

**Cost.** None.

**Test.** `IcebergTest.refusesImportOfPublishedCopiesOfInlineFiles`.
