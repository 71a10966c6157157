# A link that an earlier release had stored moved after the upgrade

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the upgrade step for symbolic links, the link moved. A batch was `purged` beside its original, and ADD FILES skipped a new file with the old name.

**Cause.** The residual copy was the link's path, whose absence counted as a deletion. ADD FILES skipped an adopted path whatever it led to, and marked each later target as copied.

**Fix.** A compaction of such a file, and an ADD FILES that names its residual copy, also list the real path. The first ADD FILES that names the link records its target, size and footer, as for a new link. Another target is then a new file.

**Repair.** An independent model-run test of this fix found that the link's path stayed listed after ADD FILES had adopted its new target, so deleting the listed path deleted a live file.
`system.residual_copies` now omits, and VACUUM removes, a link that leads to a live file of its table, or that has moved from its recorded target to a live file of another table.

**Rejected.** Listing the real path while the file is live would tell the operator to delete a file that the table reads, as the first version of this fix did if the link had moved to a live file. Keeping every absent path under a link would leave batches `residual` for ever on a linked mount.

**Cost.** One path resolution for each adopted input of a compaction. One for each listed original at a VACUUM or a query of the list, and one for each live adopted file if a listed path is a link. If the same files move to another disk and the link follows, ADD FILES of them fails with 22023, as for a new link. A link that moves before the step cannot be noticed, because earlier releases stored no target.

**Test.** `AdoptedLinksTest.purgeWaitsForFormerTargetOfLinkInStoredPath`, `addsNewTargetOfLinkInStoredPath`, `listsNoLiveFileAsTargetOfLinkThatMovedUnnoticed`, `listsNoLinkThatMovedToLiveFile`.

**A later regression.** The removal of a link to one table's live file also applied to other tables, whose batches became `purged` beside their original.
An independent model-run test found that, and only absent locations are now removed from other tables (`linkToLiveFileRemainsOriginalOfOtherTable`).
