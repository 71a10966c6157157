# ADD FILES doubled the rows of a divided compaction, or of one whose inputs overlapped (partly open)

**Found by** the project's list of known limits, and an independent model-run test of [the earlier fix](compaction-with-new-rows-doubles-rows.md).

**Symptom.** ADD FILES added an output that had a tenth of an adopted file, and one that contained two overlapping batches.

**Cause.** The first has the same rows as a new file that repeats a tenth of another, and that case was added. In the second, the table's few duplicates passed for rows that repeat by chance.

**Fix.** If a sample or the markers show any repetition, `OverlapRule` looks up all rows of the file, and groups the matches by the table's files. It accepts chance as the explanation only if it can measure it:
among random rows, the share that has an equal one in its own set also estimates the probability that the set has a further row.

| The new file | It is added only if |
|---|---|
| Has two thirds of a live file | Its own rows repeat at half of that rate |
| Has 5% of its rows in the table | Its own rows, or those of the matched files, repeat at an eighth of that rate |
| Has the last rows of an earlier file | Always, because batches overlap in that way |

**Failed attempt.** The first version took any run of rows in a file that Wharf had written for the end of a batch. After a rebuild, that exempted the rewrite of a whole adopted file.

**Rejected, not built.**

- Longer chains of markers. They add 17 bytes a row to each ledger set, and miss a part of an input.
- Refusing overlapping batches too. Pipelines with overlapping windows or redeliveries would stop.
- Exempting a file that *begins* with the repeated rows. The sorted output of a compaction does so too.

**Cost.** The first file that repeats rows of a table without duplicates needs `copied_files = 'add'`. Two tests had required such a file to be added: one now repeats 4% instead of a tenth, and the other decides once among its 40 files.
A statement with repeated rows runs up to nine more queries, of which six scan the overlapping files. A sample is now taken from an overlap of 5% instead of two thirds. Batches of a million rows that overlap by a tenth took 1.7 to 3.4 CPU seconds each on warm nodes, against 1.4 to 2.1 before, in one run of each build on a loaded machine.

**Left, and why.** An output with the last rows of an input is byte for byte an overlapping batch, and one with a few old rows is a redelivery. Both must be added without an option.
The output with the input's first rows is refused, which shows the compaction to its operator. `add_files_misses_end_of_divided_file.py` is expected to fail.

**Test.** `RewrittenFilesTest.refusesSingleOutputWithPartOfAdoptedFile` and the three tests after it, `divided_compaction_doubles_rows.py` and `add_files_misses_compaction_of_overlapping_batches.py`.
