# A column with an escaped directory name was NULL

**Found by.** An independent model-run test of the connectors and stored formats.

**Symptom.** DuckDB writes `ship%20mode=air`. ADD FILES read NULL for the column "ship mode".

**Cause.** `HiveLayout` decoded only the value.

**Fix.** It decodes the name too.

**Cost.** Not measured.

**Test.** `AdoptedColumnsTest.decodesColumnNamesOfDirectories`.
