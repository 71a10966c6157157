# A purge missed the files of uncommitted transactions

**Found by.** An independent model-run test of erasure and undo.

**Symptom.** A batch was `purged` while a rolled-back rebuild, or a rolled-back INSERT into another table, had left the rows in
the store.

**Cause.** The purge listed only the tables that the log knew to be dropped. Orphans waited for the daily listing.

**Fix.** `OrphanCollector` lists all table objects, and deletes the older ones that no version names, behind a raised statement
watermark. Raising it unconditionally would let any user's purge fail every running load, as it already failed joins with stored
key sets. So it first asks each coordinator for its oldest open write, and the batch waits for that until its deadline. An audit
repeats the search for late files. The first version passed a file of another live table that the store refused to delete, if it was
older than that table's history. Nothing tells such a file from a rolled-back copy, so it now keeps the batch `rewritten`.

**Cost.** Each completion and about 25 audits check all table objects against the history. Speed was not measured. A manual purge
can stay `rewritten` beside an older open writer. A background compaction that
spans a purge starts again. One undeletable file delays the completion of all purges.

**Test.** `PurgeProofTest`, and `ObstructedPurgeTest.refusedDeletionOfRolledBackCopyBlocksPurge`.
