# Long scans of one user blocked the scans of all others

- **Found by:** an independent model-run test of limits.
- **Symptom:** beside four long queries of a table with 33,000 files, another user's query of 2,000 files and a DELETE failed with 53000 after 30 s.
- **Cause:** `ScanAdmission` admitted executions in order of arrival, and each could hold a quarter of the limit until its end.
- **Fix:** a reserve of half the limit admits an execution if as much of the reserve then stays free as its user holds in all.
- **Cost:** file lists may take up to half as much memory again. A user's short scans still wait behind the same user's long ones.
- **Test:** `ScanAdmissionTest.otherUsersPassTheBacklogOfOne`, and `manual/long_scans_block_other_users.py`.
