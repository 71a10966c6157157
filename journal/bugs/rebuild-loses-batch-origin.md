# A rebuild lost its batch's origin, deadline or state

**Found by.** Independent model-run tests of erasure and of dbt.

**Symptom.** A successor in a domain got a batch without the request's version. A swap moved a deadline from 3 days to 30. A
dropped copy outlived the deadline of a rebuilt table. Each dbt run reopened a purged request.

**Cause.** The domain's path did not compute the origin, the option was not passed on, a dropped table's batch relied on a
successor's batch that may not exist, and the origin was copied also from purged batches.

**Fix.** Both paths use `describeCopiedErasures` and `inheritDeadline`. A purged batch is left out if every row that the new table
ever had is live. The entry of a dropped table records its deadline, so this also holds without a successor.

**Cost.** One field in the checkpoint. A table that an earlier format dropped has no recorded deadline.

**Test.** `PurgeProofTest`.
