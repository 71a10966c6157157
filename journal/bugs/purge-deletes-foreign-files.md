# A purge deleted other engines' files of a table without an ERASE

**Found by** a model-run check of the Iceberg locations of dropped predecessors.

**Symptom.** Two tables had adopted one file, which had left both. After it was deleted, the purge of one table deleted the files under the other's Iceberg `location`.

**Cause.** The purge removes a deleted original's path from every table that lists it, and ran its whole last step on each of them.

**Fix.** That step deletes other engines' files only for a table that has an ERASE or is dropped.

**The lead.** A purge does delete them for its dropped predecessors. That is intended, since they can hold the erased rows, and is now documented. A collection alone does not,
and no table can depend on them, because ADD FILES refuses a file of the warehouse.

**Cost.** None.

**Test.** `PurgeTest.purgeKeepsOtherEnginesFilesOfTableThatAdoptedSameOriginal`.
