# Three statements depended on a table without recording a read

**Found by** an independent model-run test of write races.

**Symptom.** ADD FILES beside TRUNCATE had no serial order. An ERASE of a key outside its column's range missed a row that was inserted after a
widening. A 23505 in a savepoint allowed write skew under SERIALIZABLE.

**Cause.** Skipping adopted locations, a filter that folds to false, and a failed statement each left no read set.

**Fix.** ADD FILES records a read that matches no row, with which only TRUNCATE and DDL conflict. The ERASE is covered by the validation of its table's
name. In a pinned snapshot, a write that fails for any reason records its plan's reads and those of its key check.

**Failed or rejected attempts.** A read of the whole table for ADD FILES was rejected, because any concurrent INSERT would abort it.

**Cost.** More 40001 in those races. Not measured.

**Test.** `CatalogValidationTest`.
