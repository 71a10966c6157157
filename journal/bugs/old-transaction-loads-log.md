# An old transaction's COMMIT exhausted the heap

**Found by:** the project's own list of suspected bugs; confirmed by an independent model-run test of access control and stress.

**Symptom.** The COMMIT of one row after 5,000 wide DDL commits ended a 1 GiB coordinator.

**Cause.** Validation collected every later commit in one list.

**Fix.** It visits them one at a time. A collection still loads a second snapshot, and a checkpoint is still parsed whole: both need a multiple of the file metadata.

**Test:** `old_transaction_loads_log.py`, in `ReproductionsTest`.
