# The main query of a writing WITH had no read set

- **Found by:** a lead of an independent model-run test of recorded histories.
- **Symptom:** two statements each inserted into one table and counted the other. Both returned 0, and both committed.
- **Cause:** that part ran as an ordinary query, whose reads are recorded only with a pinned snapshot.
- **Fix:** `ModificationRunner.runMainQuery` records its reads, and a retry reserves them.
- **Cost:** such a statement can now get 40001 for the rows of its main query, which uses no materialized view.
- **Tests:** `MultipleTargetsTest.finalQueryOfWritingStatementPreventsWriteSkew`.
