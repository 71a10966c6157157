# After DROP COLUMN, a rewritten file revived deleted rows

**Found by.** An independent model-run test of the loaders.

**Symptom.** ADD FILES adopted a recompressed copy of an adopted file.

**Cause.** The row digest covered only the columns that the table had at each adoption.

**Fix.** ADD FILES also reads and hashes the columns that the name mapping assigns to a dropped field. A column that is added later needs nothing, since a file that has its name is refused.

**Failed attempt.** At first, errors in such a column were ignored. Its test showed an older bug: the cache decodes every mapped column of a small file, so an infinite date there failed every scan of the table. Such a file is now refused.

**Cost.** Dropped columns are read once, and must be valid. A rewrite that omits the dropped column has another digest, so only the sample finds it. An Iceberg import still reads no dropped column.

**Test.** `RewrittenFilesTest.rewrittenFileRevivesNoRowAfterDropColumn` and the test after it.
