# Slices did not load after a column was widened

- **Found by:** an independent model-run test of the speed changes.
- **Symptom:** after a sliced `numeric(12, 2)` became `numeric(30, 2)` and got large values, each load failed with a ClassCastException. Queries shuffled, and stayed right.
- **Cause:** loads read every field that recent queries had used, including the column's former definition.
- **Fix:** a load reads only the fields of the table version whose files it loads.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `BucketSliceTest.loadsSlicesOfWidenedColumn`.
