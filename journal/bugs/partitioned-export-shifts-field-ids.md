# A partitioned export could not be adopted

**Found by.** An independent model-run test of the connectors.

**Symptom.** ADD FILES into a table of the same definition failed with 42804 if a column followed the partition column.

**Cause.** Field ids counted only the columns that the files store.

**Fix.** Omitted partition columns keep their ids.

**Cost.** A table that adopts such exports needs its columns in the order of the exported query.

**Test.** `UnusualParquetTest`.
