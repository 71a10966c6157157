# After a purge, the ledger confirms a guess of an erased row (open)

**Found by** the project's list of known limits.

**Symptom.** A reader of the store who guesses all values of the row with the smallest hash in an adopted file finds its marker in the log. The test recovers a salary from 2,000 guesses.

**Cause.** [The markers](compaction-with-new-rows-doubles-rows.md) and the file's row digest outlast the rows.

**Why no fix keeps both promises.** ADD FILES must recognize a rewrite of the file after its original is gone, or the deleted rows return. That check takes only the store and a file.
The store's reader has the file's other rows in the table, and can add a guess to them and run the same check. This holds for any record that depends on the erased row.

| Option, none of them built | Assessment |
|---|---|
| A first marker of two rows, or a truncated one | The other rows are readable, and the search would need a lookup for each pair of hashes |
| A keyed hash | The key would be in the store, which is the only durable state |
| Remove the table's row markers and fingerprints in the purge | It ends the leak, but ADD FILES would then revive the deleted rows of every file that it had adopted, which is a wrong answer |
| Hash the file again without the erased rows | The other engine's rewrite still has them, and Wharf no longer has the rows that were merely deleted |

**Test.** `purge_keeps_hash_of_adopted_row.py` is expected to fail.
