# A table that joined a domain by itself lost live customers' rows

**Found by** an independent model-run test of the fixes of erase domains.

**Symptom.** A column with order ids and customer ids joined at COMMIT, which deleted the orders whose id was an erased customer's. The other values came from another statement, another session, or a temporary table that had been updated or reloaded. A first MERGE, a temporary table `LIKE` a member, and the REVERT of a first INSERT were refused without need.

**Cause.** `CopiedKeys` recorded only the statements that copied keys, and never forgot one. The absence of committed rows was tested at the write, not at the commit.

**Fix.** The origins of a recorded column cover every value in it. Rows that precede the record count as other values, and each later write, COPY, ADD FILES or undo adds its own. A write to an empty table starts anew. The commit tests for committed rows again, and validates that as a read.

**Cost.** A column that is filled by UPDATE after its rows were inserted needs an option, even if it held only NULL.

**Test.** `KeyCopyTest.columnWithOtherValuesNeedsDecision`, `columnWithValuesFromFileNeedsDecision`, `concurrentRowPreventsJoin`, `temporaryTableWithOnlyOtherValuesCopiesNoKey` and `firstMergeJoinsAndCanBeReverted`.
