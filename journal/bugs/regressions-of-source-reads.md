# The fixes of conflicts lost rows, starved a job and failed other writers

**Found by** an independent model-run test of [source-reads](../source-reads.md) and [retry-progress](../retry-progress.md), before a release had them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A job staged rows, archived them and deleted them, by one condition on a second table. After a change of that table in between, rows were in neither table | Only the sources that the transaction changed were validated | So is a source that another of its writes reads | `SourceReadTest.moveConflictsIfItsStatementsSawDifferentRowsOfAJoinedTable` |
| A long job that staged a table and then updated it lost 5 of 5 runs beside short writers | Only a retry reserved the source, and each run had a new connection | The coordinator remembers which copies were validated, and their next run reserves | `SourceReadTest.longCopyReservesItsSourceWhileItsJobGoesOnToChangeIt` |
| A later fetch of `INSERT INTO <temporary table> SELECT ... RETURNING` returned a row that was erased meanwhile | The fetch relied on the validation of the write's reads, which now waited for the commit | It validates the reads of each source that has had an ERASE | `SourceReadTest.fetchOfCopiedRowsFailsAfterTheirErasure` |
| Two copies of one transaction came from different snapshots | Each took effect at its own | With a second copy, all reads are validated | `SourceReadTest.copiesOfOneTransactionAgree` |
| An open transaction could query or export its copy after an ERASE, or commit the erased row under another key | Only the commit looked for erasures | So does each statement that may show or move rows | `SourceReadTest.transactionCannotUseItsCopyAfterAnErasure` |
| An ALTER of the source aborted a long copy | The copy reserved nothing of the source | It reserves a read of no rows | `SourceReadTest.longCopyBlocksOnlyTheStatementsThatWouldAbortIt` |
| Inserts got XX000 beside the retry of a SERIALIZABLE migration | The retry reserved a condition on the failed attempt's own new column, whose field id and schema version the winning ALTER had also taken | Such a read becomes one of the whole table | `RetryProgressTest.serializableRetryReservesNoConditionOnItsOwnUncommittedColumn` |

**Cost:** the first run of such a long job on each coordinator can still get 40001, unless it is SERIALIZABLE. Before, it reserved its source, but so did every long dbt model.
