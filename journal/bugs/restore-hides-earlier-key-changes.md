# A RESTORE before the option `erase_key` hid the earlier changes of the key

**Found by** seed 79 of the second generator of `SequenceTest`, on its first run.

**Symptom.** A row got another customer, a REVERT or RESTORE followed, and then the column became the erase key. After an ERASE of that customer, time travel still showed the row's earlier versions.

**Cause.** Setting the option marks all earlier entries as changes of the key. `SequenceRanges.addRange` only extended its last range, which the RESTORE had started.

**Fix.** A range absorbs all that it overlaps.

**Cost.** None. A checkpoint of log format 4 keeps the short range until those versions expire.

**Test.** `ReplacedColumnTest.restoreBeforeEraseKeyKeepsEarlierChangesOfKeyKnown`.
