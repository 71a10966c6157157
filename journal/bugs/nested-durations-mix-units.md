# `read_parquet` mixed the units of nested durations

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** One second in a list was 1000 in one file and 1000000 in another.

**Cause.** Only top-level columns were looked up in the Arrow schema.

**Fix.** The inference refuses a nested duration (42804), as COPY into `interval[]` does.

**Cost.** Such files need their columns listed. A `bigint` then has each file's own unit.

**Test.** `InferredColumnsTest.readsNestedDurationsOnlyAsDeclaredColumn`.
