# ADD FILES doubled the rows of a file that moved within its partition

**Found by.** An independent model-run test of the connectors.

**Symptom.** After `hub=1` became `depot=1`, `hub=1/shift=2` or a plain directory, or `a b` became `a%20b`, the file was added again,
with its deleted rows.

**Cause.** A fingerprint hashed the directories as they were spelled.

**Fix.** A file is suspect unless its directories contradict the earlier ones. The ledger also gets the fingerprint of the present
names and parsed values, and a marker of how many columns the directories supplied. A lookup tries every subset of the directories,
former names, and the markers of deeper paths, so it also matches the ledgers of log format 4, except for a removed directory.
Recording the content alone was rejected, since equal small files in different partitions are ordinary. The commit
[repeats the lookups](concurrent-adoptions-of-moved-file.md).

**Cost.** One more digest for each file in a partition directory. A file that another engine rewrote, or whose rows came as CSV or by
INSERT, still counted as new until [a later fix](rewritten-file-doubles-rows.md). A move to a directory of a different column is not recognized either.

**Test.** `ChangedFilesTest`.
