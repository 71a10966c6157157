# The first column lineage revived customers through comparisons

**Found by** an independent model-run test of the [column lineage](../column-lineage.md), and by seeds 6279 and 33317 of `SequenceTest`'s generator of backups. All but the composite key were regressions.

**Symptom.** `restore --erasures-from` revived a customer of a rebuilt table in three ways: another row's `referrer_id` had the key; the archive's key came from a join on `lower()`, from `IN`, from `ANY` or from a literal; or the key was composite.
It also refused a member whose rebuild had compared its key with another column, had reused a column's name for its key, or had an earlier copy without recorded columns.

**Cause.** The lineage says where values may have come from, but the restore also used it as proof of where they are. And it recorded only plain equalities, so other conditions left nothing to test.

**Fix.** Each pair of columns says whether it is direct. Every comparison, boolean function and literal adds indirect pairs, which only widen the tests.
Only direct pairs show a moved key or a continued column, and not those into a table that was gone at the backup, or untraced ones from before it. A key that continues the old one does not count as moved, and its further sources are tested by their values.
A key that was computed from several columns of a rebuilt table is refused.

**Failed attempts.** None. Comparing tuples for composite keys was not built.

**Cost.** A model whose key is a literal in some rows, such as `-1` for guests, has all columns of that branch's rebuilt sources tested. One whose erase key is composite makes their older backups unproven after an erasure.

**Test.** `RestoreColumnLineageTest` and `TableLineageTest`.
