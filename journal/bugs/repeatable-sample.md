# A REPEATABLE sample changed, and missed conflicts, after a compaction

**Found by** an independent model-run test of the commit path.

**Symptom.** An INSERT from a sample committed although a sampled row had been deleted, if OPTIMIZE ran in between.

**Cause.** The sample hashed the file id and position, and validation evaluated that filter at the row's new address.

**Fix.** The sample hashes the row id, or the address of an uncommitted row. A read predicate omits conjuncts on system columns, because validation does not know inherited row ids.

**Failed or rejected attempts.** None.

**Cost.** A seed selects other rows than before. A write from such a sample also conflicts with changes of rows outside it. Time: not measured.

**Test.** `CatalogValidationTest.repeatableSampleKeepsItsRowsAndConflictsAfterCompaction`.
