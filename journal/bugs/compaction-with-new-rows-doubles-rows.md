# ADD FILES doubled the rows of a compaction that had over a third of new rows

**Found by** the project's list of known limits.

**Symptom.** Another engine merged adopted files with new ones, and ADD FILES added the output. So it did if over a third of the old rows had been changed or deleted in Wharf, which revived those.

**Cause.** [The sample](rewritten-file-doubles-rows.md) asks what share of the new file is live in the table. The mark of a compaction is the reverse: the output has all rows of an input.

**Fix.** The ledger gets a marker for each prefix of a file's three smallest row hashes. A worker returns each new file's 1,024 smallest, and `ContainedFiles` looks for a complete prefix in each file, and in the smallest of the whole statement.
A match only makes files suspect, so `'skip'` still needs proof. That answers the earlier objection that such hashes find only some outputs.

| Option | Result, by calculation |
|---|---|
| A lower threshold for the sample | It refuses files that legitimately repeat a few rows, and still misses deleted rows |
| Independent markers of single rows | In a table without an identifying column, the markers of many files cover all of the smallest values, and every new file matches |
| A chain of three markers (chosen) | Files that repeat a share s of another match with a probability of s cubed. The search takes one lookup for each hash |
| Testing each new file alone | Built first. It missed an input that a sorting compaction had divided among ten outputs |

**Repair.** An independent model-run test found that 14 of 60 independent batches were refused, each a random fifth of 5,000 rows. The probability of a false match applies to every earlier file.
In such a table, rows soon occur more than once. So a match no longer counts if the table has over one of the file's 64 sampled rows several times. Longer chains were rejected, because they miss small inputs.

**Cost.** 51 more bytes for each file in each of its ledger sets, and 8 KiB in the worker's reply. A file of over a million rows takes up to 32 MiB for the sums of a row group. CPU time was not measured.
One marker is a testable hash of a single row, which outlasts a purge like a tombstone. Reloading a corrected file after a DELETE needs `copied_files = 'add'`.

**Left by that fix.** An output with a tenth of an input in a statement of its own, inputs that overlap each other, and files without markers. [A later fix](partial-compaction-doubles-rows.md) covers those.

**Test.** `RewrittenFilesTest.refusesCompactedFileWithFewLiveRows` and the tests after it.
