# String functions ignored cancellation within a row

- **Found by:** an independent model-run test of limits and cancellation.
- **Symptom:** `strpos`, `translate`, `btrim` and LIKE on megabyte arguments kept a worker's threads long after the timeout.
- **Cause:** their time is the product of two lengths, and only rows had checkpoints. Constant folding on the coordinator had none.
- **Fix:** each iteration that reads 256 bytes or more is a checkpoint, also during planning.
- **Cost:** not measured.
- **Test:** `LargeStatementTest.stopsCanceledStringFunctionInsideOneRow`.
