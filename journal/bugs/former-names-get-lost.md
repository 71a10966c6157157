# An ERASE missed a predecessor whose former name was unknown

**Found by** an independent model-run test of the operator's tools.

**Symptom.** RESTORE of a dropped predecessor returned a `purged` customer if the old table had been kept for over 7 days after the swap, or if an earlier release had swapped it.

**Cause.** Former names expired with the history, and were left out of backups, although their table lived on. The earlier releases' checkpoints have none.

**Fix.** A table's names last until its drop has expired. A node that starts from an earlier release's checkpoint replays the retained log before it, and takes the names from there.

**Failed attempt.** At first the recovered names were [only in memory](upgrade-loses-former-names.md).

**Cost.** Until its first new checkpoint, each start of an upgraded warehouse replays up to about 100,000 entries (not measured). Names that were lost before those, or behind a damaged entry, stay unknown.
A table that takes a vacant name can now inherit adopted locations from a live table that lost it more than 7 days ago.

**Test.** `PredecessorTablesTest.eraseReachesPredecessorThatOutlivedHistoryOfSwap` and `recoversNamesThatCheckpointOfEarlierReleaseLacks`. The names in a backup have no test.
