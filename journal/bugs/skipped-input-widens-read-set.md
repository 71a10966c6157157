# A skipped join input widened the read set

- **Found by:** an independent model-run test of the fix in [empty-join-input.md](empty-join-input.md). It was never released.
- **Symptom:** a write got 40001 for a row that it would never have read. Beside a steady load, an `INSERT ... SELECT` got it on 8 attempts of 8.
- **Cause:** a scan that lost its key set to the skip stayed in the read set with its own filter alone. The prediction had not skipped, so the reservation did not cover that.
- **Fix:** such a scan, and every scan of a skipped fragment, reads no row: its rows reach only a join that is empty while the empty scan is. Only the empty scan loses its key sets, and no longer other scans that share them.
  A skip depends on timing, so a prediction and its execution can still disagree. A retry that reserves its read set therefore skips nothing.
- **Cost:** after a 40001, the session's reserving writes compute a slow input in full, until it commits.
- **Test:** `SkippedJoinInputTest`.
