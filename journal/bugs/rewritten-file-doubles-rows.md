# ADD FILES doubled the rows of a file that another engine had rewritten

**Found by.** A model-run review of the documented limits.

**Symptom.** After a recompression or a compaction in the adopted directory, ADD FILES added the rows again, with the deleted ones. So it did for rows that had come as CSV or by INSERT.

**Cause.** The ledger knew only bytes and paths. [An earlier entry](moved-file-doubles-rows.md) concluded that no rule can tell such rows from legitimate duplicates. That holds for skipping them, but not for refusing them.

**Fix.** `RewrittenFiles` makes a file suspect in two more cases, and `copied_files` decides, but [skips only on proof](guess-skips-new-rows.md).

| Evidence | It finds | It misses |
|---|---|---|
| The table's ledger has the file's `RowDigest`, which the check of its statistics computes | One adopted file in another encoding or order, even after its rows were deleted, and in the same or a concurrent statement | Merged and divided files, and those of earlier releases |
| Two thirds of 64 sampled rows each equal exactly one live row | Any compaction, and rows of any origin | Files whose rows are mostly new, changed, deleted or repeated |

"Exactly one" protects tables without an identifying column. If rows repeat by chance, that share averages at most 1/e at any density, whereas "at least one" tends to 1.

**Rejected, not built.**

- The smallest row hashes of each file in the ledger. They find only some outputs of a compaction, so `'skip'` would add the others. They would also keep a testable hash of an erased row.
- Sums of row hashes for each partition. They miss the usual compaction of some small files.
- Row counts and bounds. Different files share them too often.
- Treating the disappearance of adopted files as a sign. The manual tells users to delete originals.

**Failed attempt.** The digest first counted in the warehouse's set too, like a fingerprint. An equal file of another table then gave 40001 beside a concurrent INSERT (`FileLedgerTest.newFileCommitsBesideConcurrentInsert`).

**Cost.** One more digest for each file. A small file whose rows all repeat by chance needs `copied_files = 'add'`. The table gives a warm worker's CPU seconds for a file of 4 million rows and six columns,
in three alternating runs on a loaded machine.

| The file's bounds | Before | After |
|---|--:|--:|
| Overlap no file of the table | 2.02-2.08 | 2.23-2.30 |
| Overlap 4 million rows, of which none is equal | 2.07-2.10 | 5.16-5.49 |

An empty table takes no sample, so it pays only for the digest. This is an ADD FILES of 32 local files of 500,000 rows and 14 columns, 570 MB in all, on one warm worker, in three alternating runs:

| Build | Worker's CPU seconds | Megabytes read | Bytes added to the store |
|---|--:|--:|--:|
| Without a digest | 15.5-15.7 | 572 | 26,600 |
| One sum for each file | 17.1-18.0 | 572 | 27,240 |
| One sum for each row, as today | 17.8-18.2 | 572 | 27,250 |

In one run, the store grew by 8,100 bytes less under each of the first two builds. The digest costs 15%: 0.07 CPU seconds and 20 stored bytes for each file. Extrapolated to 12,000 files, that is 9 seconds on 100 cores, and 240 kB.

**Left.** A file in which under two thirds of the rows are live in the table is added, unless it equals one adopted file, or since [a later fix](compaction-with-new-rows-doubles-rows.md) contains one. New files are compared with each other only by digest.

**Test.** `RewrittenFilesTest` and `changed_file_is_not_recognized.py`.
