# ADD FILES misses a rewrite that omits a dropped column

**Found by** an independent model-run test of the fix for [row digests across rebuilds](rebuild-forgets-row-digests.md). It is open.

**Symptom.** A file has a column that the table has dropped, and another engine rewrites it without that column. If too few of its rows are live to show the repetition, ADD FILES adds the rewrite, and the deleted rows return.

**Cause.** Row digests include the dropped columns, so that DROP COLUMN changes no digest. Since that fix, a `LIKE` copy hashes them as its source did.
That is a regression for a file that is adopted after the rebuild: the copy used to ignore the column, and recognized such a rewrite.

**Why the fix stays.** Without it, a copy misses the rewrites that keep all columns, as a compaction's do, of the files that it inherited with a dropped column or other field ids. That case is the more common one.

**No fix was built.** A second digest over the present columns would cover the files that are adopted after DROP COLUMN, at the cost of more ledger entries for each. It cannot cover the earlier ones.

**Test.** `add_files_misses_rewrite_without_dropped_column.py` is expected to fail.
