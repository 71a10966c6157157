# COPY skipped valid rows when memory was short

- **Found by:** an independent model-run test of the clients and connectors.
- **Symptom:** of 12 concurrent `COPY ... (ON_ERROR ignore)` of four documents of 12 MB on a heap of 1 GiB, some committed only three rows.
- **Cause:** `RecordConverter` took every error of a conversion for an invalid row, also the 53200 of a buffer's growth.
- **Fix:** it skips a row only for the errors that a value can cause, and a NULL in a NOT NULL column. Any other error fails the COPY.
- **Cost:** none.
- **Test:** `CopyTest.ignoresNoValidRowThatLacksMemory`.
