# A rebuilt table is `purged` beside its adopted original

**Open.** No fix has been tried.

- **Found by:** an independent model-run test of the fixes to copy markers and residual copies.
- **Symptom:** a table's rows return to its name through a staging table, and its next batch is `purged` although the adopted file exists.
- **Cause:** the residual copies are read from the predecessor's last version. A purge of the recreated table has redacted their locations there, or a TRUNCATE before the DROP has removed them.
  A copy from a past version takes its sources from the present one.
- **Test:** `rebuild_forgets_originals.py` is expected to fail.
