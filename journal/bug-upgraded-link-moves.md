# A link that an earlier release had stored moved after the upgrade

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the upgrade step for symbolic links, the link moved. A batch was `purged` beside its original, and ADD FILES skipped a new file with the old name.

**Cause.** The residual copy was the link's path, whose absence counted as a deletion. ADD FILES skipped an adopted path whatever it led to, and marked each later target as copied.

**Fix.** A compaction of such a file, and an ADD FILES that names its residual copy, also list the real path. The first ADD FILES that names the link records its target, size and footer, as for a new link. Another target is then a new file.

**Rejected.** Listing the real path while the file is live would tell the operator to delete a file that the table reads, as the first version of this fix did if the link had moved to a live file. Keeping every absent path under a link would leave batches `residual` for ever on a linked mount.

**Cost.** One path resolution for each adopted input of a compaction. A link that moves before the step cannot be noticed, because earlier releases stored no target.

**Test.** `AdoptedLinksTest.purgeWaitsForFormerTargetOfLinkInStoredPath`, `addsNewTargetOfLinkInStoredPath`, `listsNoLiveFileAsTargetOfLinkThatMovedUnnoticed`.
