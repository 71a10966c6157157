# A purge could miss its deadline, or stop at a damaged progress object

**Found by** a model-run review, an independent model-run test of the operator's tools, and the project's own list of limits.

**Symptom.** A batch stayed `rewritten` past its deadline if `purge_deadline_days` was lowered after the rewrite, while any older reservation was
live, or after damage to `gc/redaction`. `VACUUM ... DRY RUN` omitted a pending purge.

**Cause.** The expiry was computed once. Every reservation limits every watermark. Damage to an object that can be rebuilt was an error. The dry run
skipped the purge's watermark.

**Fix.** The expiry follows the present deadline, and in its last 4 hours the purge releases older reservations. Damaged objects under `gc/` are
rebuilt. The dry run simulates the same changes.

**Failed or rejected attempts.** A node that does not answer, a refused deletion and a damaged data file still delay a purge. In each case the rows do
remain, or removing them would lose other rows, so only `wharf_purges_overdue` can be right.

**Cost.** A transaction that holds a reservation at that time can fail.

**Test.** `PurgeTest.purgeMeetsDeadlineThatWasLoweredAfterRewrite` and `olderReservationDelaysPurgeOnlyUntilDeadline`, `verify_skips_gc_objects.py`
and `dry_run_omits_purge.py`.
