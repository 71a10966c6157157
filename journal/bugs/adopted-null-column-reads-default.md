# An adopted column of the null type read its default

**Found by.** An independent model-run test of the connectors and stored formats.

**Symptom.** After `ADD COLUMN ... DEFAULT`, ADD FILES replaced a column of NULLs with the default, and did not check NOT NULL.

**Cause.** `ColumnMatcher` treated a column of Parquet's null type as absent.

**Fix.** `FooterChecker` records the constant NULL for it.

**Cost.** Not measured.

**Test.** `AdoptedColumnsTest.readsNullTypeAsNullDespiteDefault`.
