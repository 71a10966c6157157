# VACUUM failed on a store without free space

**Found by** the project's list of known limits, and for the audit record by an independent model-run test of the operator's tools.

**Symptom.** VACUUM failed with 53100 on a full disk. With `RETAIN` it did so even with space for one file.

**Cause.** It logs its watermark before it deletes anything, and with `RETAIN` an audit record before that.

**Fix.** Both commits may use a directory store's reserve files. [The decision](../vacuum-on-a-full-store.md) has the options, the cost and what is left.

**Test.** `vacuum_needs_free_space.py` and `audit_record_takes_space_of_vacuum.py`.
