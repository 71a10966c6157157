# A dropped copy outlived a purge

**Found by.** The project's list of known limits.

**Symptom.** A copy that was dropped after the rewrite kept the rows beside a `purged` batch. Another owner's dropped table made a
purge miss a short deadline.

**Cause.** A batch waited only for earlier drops, and its deadline expired only its owner's tables.

**Fix.** Partial. `DroppedCopies` recognizes a `LIKE` copy by its secret, and the batches that it missed by its tombstone count;
those become `residual`. The deadline of a superuser's table expires all dropped tables. Two wider rules were rejected. Reopening
batches at the drop of any older table needs each table's creation sequence, which is not recorded, and would withdraw old proofs
at unrelated drops. Letting any owner's deadline expire all dropped tables would let any user destroy another's history.

**Cost.** None measured.

**Test.** `PurgeProofTest`, `predecessor_names_are_ambiguous.py`. The script expected `VACUUM t` to delete the copy. It now also
accepts `residual`, and then requires `VACUUM DROPPED` to delete it.
