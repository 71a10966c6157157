# A second run read a replaced file

- **Found by:** a model-run design review, and independently by model-run tests of the connectors and of recorded histories.
- **Symptom:** a transaction loaded three chunks through one path with `read_csv`, and committed the last chunk three times.
- **Cause:** the redo log accepted every write without RETURNING, and compared only row counts.
- **Fix:** `RedoRules` accepts only plans without an external input, which excludes files and system tables. In a transaction block it also excludes
  `clock_timestamp()`.
- **Rejected:** excluding `random()` and `gen_random_uuid()`. The client cannot have seen their values, and upserts with such defaults must succeed.
- **Cost:** an upsert from a file gets 40001 after a conflict, as COPY does.
- **Tests:** `SecondRunTest.writeWithExternalInputDoesNotRunAgain`.

The first version refused a second run after a read of any system table. A policy with `pg_has_role` reads one, so 30 of 60 concurrent upserts got 40001 in a second independent test.
The catalog's tables depend only on the snapshot, and are now allowed (`SecondRunTest.upsertThatReadsAccessRunsAgain`).

A later independent test found that a query without any table, such as `SELECT now()`, also prevented the second run, because the check required a system table.
It cannot see the writes, and is now allowed (`SecondRunTest.upsertRunsAgainUnlessALaterQueryReadsATable`).
