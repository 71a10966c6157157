# A REVERT that changed an erase key was not recorded

**Found by** an independent model-run test of the operator's tools.

**Symptom.** REVERT gave a row its key back before the table's first ERASE. After that ERASE, time travel and `restore --erasures-from` still had the row's version with the other key.

**Cause.** `EraseGuards.applyCounts` logs every change of a key from the guard's count, but a table without tombstones lost the guard for each write that always reserves.

**Fix.** A write that may change a key keeps its guard. Writing row tombstones for every domain member would not have helped, because the row was deleted before the ERASE.

**Cost.** Such a REVERT hashes its changed keys.

**Test.** `ReplacedColumnTest.revertRecordsChangedKeyBeforeFirstErase`.
