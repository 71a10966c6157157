# An adopted original that was moved counted as deleted (partly open)

**Found by** the project's list of known limits.

**Symptom.** After `mv` of an original or its directory, the batch became `purged`.

**Cause.** [The earlier fix](unmounted-original-counts-as-deleted.md) proved only that the file's volume was still there.

**Fix.** ADD FILES records each local file's inode, size and creation time. With the modification time, an independent model-run test hid a moved file by `touch`, as it still can on a file system without creation times. Before an absent original counts as deleted, `MovedOriginals` searches for that identity below the parent of its table's directory.

| Option | Result |
|---|---|
| Search the whole volume | Not built. Some directory is always unreadable, so the search would still prove nothing, and it could take minutes |
| Keep a descriptor or a hard link, and test the link count | Not built. Both keep the erased rows on the disk. A descriptor ends with the process, and a link needs write access to the lake |
| Require `FORGET FILES` for every absent original | Not built. That is the operator's word, as the deletion already is, and no purge would complete unattended |

**Later fix.** A copy followed by a deletion, as with `rsync --remove-source-files`, has another inode. The record now also has a hash of the name, the size and both ends, and the same search finds that.
A table's own files do not count, because equal files of different partitions are ordinary. That costs two reads of 4 KiB for each file, at its adoption and in each check while it is listed.

An independent model-run test then found that a subdirectory such as `eu/` passed for the table's directory. ADD FILES now records the directory that it names, whose parent is searched too.

**Why no complete fix exists.** A move on S3 or between volumes is a copy and a deletion. Afterward the source is in the same state as after the deletion alone, which must complete the purge.
The file that Wharf knew is then indeed deleted. `FORGET FILES` would prove no more about the copy, and only make the operator assert it.

**Cost.** One more object for each directory of an ADD FILES, and a walk of up to a million entries when an original has gone. Neither was timed. `PurgeTest` had used a move as its deletion, and now deletes.

**Test.** `PurgeProofTest.movedOriginalStaysResidual`, the two tests after it, and `purge_misses_copied_original.py`. `purge_misses_distant_original.py` is expected to fail.
