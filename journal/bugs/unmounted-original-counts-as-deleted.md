# An original on an unmounted volume counted as deleted

**Found by.** The project's list of known limits.

**Symptom.** The batch became `purged`, and the file returned with its volume.

**Cause.** Absence from its path was taken for proof of deletion.

**Fix.** ADD FILES and each check of residual copies record the inodes of the directories above an original, up to its mount
point. An absent file counts as deleted only under a recorded directory. Applying that to the links that early formats stored kept
a moved link listed forever, so those rely on their recorded targets. A move within a volume needed [a later fix](moved-original-counts-as-deleted.md).

The first version left these records out of backups, so a restored warehouse kept every deleted original `residual`. `BackupTest` caught that.

**Cost.** One empty object for each directory. Speed was not measured. An original that is deleted before this release has seen it
needs `FORGET FILES`.

**Test.** `PurgeProofTest.absentOriginalCountsAsDeletedOnlyInItsOwnDirectory`, `unmounted_original_counts_as_deleted.py`.
