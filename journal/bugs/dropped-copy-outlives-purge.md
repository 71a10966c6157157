# A dropped copy outlived a purge

**Found by.** The project's list of known limits.

**Symptom.** A copy that was dropped after the rewrite kept the rows beside a `purged` batch. Another owner's dropped table made a
purge miss a short deadline.

**Cause.** A batch waited only for earlier drops, and its deadline expired only its owner's tables.

**Fix.** Partial. `DroppedCopies` recognizes a `LIKE` copy by its secret, and the batches that it missed by its tombstone count;
those become `residual`. The deadline of a superuser's table expires all dropped tables. Two wider rules were rejected. Reopening
batches at the drop of any older table needs each table's creation sequence, which is not recorded, and would withdraw old proofs
at unrelated drops. Letting any owner's deadline expire all dropped tables would let any user destroy another's history.

A later fix covers the other copies with the [lineage](../table-lineage.md). A dropped table counts if copies and renames lead to it from the erased table, it has a column with the key's name, and a file or its direct copy precedes the batch's last ERASE.
Its first version had no time limit. A batch past its deadline expires the copies that it waits for at once, so a mistaken drop of an old archive could not have been undone. Such a batch now stays `purged`.
A copy whose key column has another name is missed, as is an indirect or renamed one whose older files were all compacted.

**Cost.** A drop reads its table's file list once more if any table has erasures. Not measured.

**Test.** `PurgeProofTest`, `predecessor_names_are_ambiguous.py`. The script expected `VACUUM t` to delete the copy. It now also
accepts `residual`, and then requires `VACUUM DROPPED` to delete it.
