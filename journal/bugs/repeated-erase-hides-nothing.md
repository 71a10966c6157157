# Rows that an ERASE had missed came back

**Found by** an independent model-run review of the code.

**Symptom.** The first release's ERASE missed rows that an adopted file's wrong statistics hid. `ERASE FROM t LIKE t` deleted them, but time travel
and a restored backup returned them, and no purge followed.

**Cause.** History hides only the keys of later tombstones, and that statement wrote none. A restore applied only the tombstones that the backup
lacked.

**Fix.** `ERASE ... LIKE` writes the tombstones again if it would add none, and either deletes a row or names its own table. `--erasures-from` applies
all tombstones.

**Cost.** Such a statement adds one tombstone for each erased key. The restore reads the key column of every table that has a tombstone.

**Test.** `ErasedHistoryTest.repeatedEraseHidesAndPurgesRowThatFirstOneMissed` and `LaterErasuresTest.deletesRowThatEraseMissedBeforeBackup`.
