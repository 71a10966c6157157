# A wide partitioned CSV export wrote tiny files

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** 1,500 partitions of 100 columns got 138,000 files instead of 4,705.

**Cause.** Each open file reserved the memory of Parquet's column encoders, and was staged after each batch when that ran out.

**Fix.** Only Parquet files reserve it.

**Cost.** None was measured.

**Test.** `FileMemoryTest.exportsFewCsvFilesForEachWidePartition`.
