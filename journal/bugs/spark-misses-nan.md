# Spark's range filters missed NaN

**Found by.** An independent model-run test of the connectors.

**Symptom.** `f > 5` omitted the rows with NaN.

**Cause.** Parquet's bounds exclude NaN, and Iceberg's row group filter takes the maximum to cover it.

**Fix.** A chunk with a NaN [hides its bounds](spark-misses-uuids.md) as one of UUIDs does.

**Cost.** Older and adopted files keep the defect until they are rewritten. The catalog does not refuse them, since most writers do not
count NaN, so that any column of floats would be refused.

**Test.** `ReaderDefectsTest.javaReaderFindsNanAboveTheMaximum`.
