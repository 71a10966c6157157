# A restore refused a table whose erase key had taken another column's name

**Found by** `SequenceTest`'s generator of backups, in a related sequence.

**Symptom.** After two column renames and an ERASE, `restore --erasures-from` reported that the erase key's column had been replaced.

**Cause.** The check for a replaced column also ran if the backup already had the same erase key, by its field id.

**Fix.** It is skipped then.

**Failed attempts.** None.

**Cost.** None.

**Test.** `RestoreColumnLineageTest.acceptsEraseKeyThatTookNameOfOtherColumn`.
