# ADD FILES skipped new rows on a guess

**Found by.** An independent model-run test of the loaders.

**Symptom.** `copied_files = 'skip'` dropped 70,000 new rows of a file that paired the values of an adopted one differently, and recorded its path. It also dropped the new rows of a mostly old file,
and a mostly new file whose sampled rows were old.

**Cause.** [The comparison of rows](rewritten-file-doubles-rows.md) let `'skip'` act on any suspicion. Above 65,536 rows, the digest ignored which values share a row. No release had the bug.

**Fix.** A file is skipped for its rows only on proof: an exact digest, or a lookup that finds each of its rows exactly once. Otherwise `'skip'` fails with 55000 too. The digest is now exact up to 1,048,576 rows.
A compacted file whose rows have since changed can have no proof, so `copied_files = 'exclude'` counts the named files as adopted, without looking at their rows.

**Rejected, not built.** An exact digest at any size, which needs eight bytes for each row of a row group. Trusting `'skip'` if it names one file, because a job may name each new file.

**Cost.** A digest takes up to 8 MiB, for two files of a batch at a time. `'skip'` joins all rows of a suspect file to the table, which was not timed. A file of over 1,048,576 rows that only pairs the values differently needs `'add'`.

**Test.** `RewrittenFilesTest.skipsNoFileWithNewRows` and the three tests after it. `skipsCompactedFilesAndAddsNewOne` no longer updates rows: that case is now `excludesCompactedFileWhoseRowsHaveChanged`.
